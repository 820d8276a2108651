# `create_branch` with a used `request_id` and another `source` reports success
- Status: open
- Scripts: `fork_request_ignores_source`
- Finder: a model that tested the local store and the clients
- Symptom: `create_branch` with a used `request_id` and another `source` reports success.
- Cause: `source` is in neither the request's fingerprint nor its key. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/clients/fork_request_ignores_source.py`, an expected failure
