# A local RPC write waits for the network behind a read of pending text (X24)
- Status: open
- Scripts: `write_waits_for_fetch`
- Finder: a model that tested the documented limits
- Symptom: A local RPC write waits for the network behind a read of pending text.
- Cause: Later requests wait for the fetch. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/general/write_waits_for_fetch.py`, an expected failure
