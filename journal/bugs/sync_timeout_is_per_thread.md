# `cdg sync --timeout` starts again for every unsynced thread
- Status: open
- Scripts: `sync_timeout_is_per_thread`
- Finder: a model that tested slow and failing links
- Symptom: `cdg sync --timeout` starts again for every unsynced thread.
- Cause: Each transfer gets the whole timeout, and threads are synced one after another. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/transport/sync_timeout_is_per_thread.py`, an expected failure
