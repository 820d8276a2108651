"""Drivers for the scenarios, which `scripts/test-scenarios` runs in new namespaces."""
