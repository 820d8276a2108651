# One expired certificate fails syncs behind a load balancer
- Status: open
- Scripts: `one_expired_certificate_fails_balanced_syncs`
- Finder: a model that tested the operator's tools
- Symptom: One node's expired certificate fails a third of the syncs behind a load balancer or an ingress.
- Cause: The client takes one address for one certificate, and `/readyz` ignores an invalid certificate. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/operations/one_expired_certificate_fails_balanced_syncs.py`, an expected failure
