# Python's `close` returned normally with unacknowledged deltas if `cdg rpc` had died
- Status: fixed
- Scripts: `close_hides_dead_process`
- Finder: a model that tested the clients
- Symptom: After `connect` and a kill, `close` reported no error, and a delta was only in the local store.
- Cause: Only exit status 3 counted as a failure.
- Fix: During live sync, every status but 0 raises `unavailable`.
- Test: `clients/python/tests/test_session_state.py::test_close_reports_a_process_that_died_during_live_sync`
