# A paused index worker stops the redaction scan
- Status: open
- Scripts: `paused_index_worker_stops_redaction_scan`
- Finder: a model that tested the operator's tools
- Symptom: While a node's index worker is paused, later copies of a redacted secret are not erased.
- Cause: The loop that waits for the worker is also the scan's only source of changes. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/operations/paused_index_worker_stops_redaction_scan.py`, an expected failure
