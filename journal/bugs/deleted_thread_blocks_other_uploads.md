# After `cdg threads delete` of a checkout's thread, `cdg sync` there uploads none of the repository's other threads
- Status: open
- Scripts: `deleted_thread_blocks_other_uploads`
- Finder: a model that tested the operator's tools
- Symptom: After `cdg threads delete` of a checkout's thread, `cdg sync` there uploads none of the repository's other threads.
- Cause: `run_sync` returns at the current thread's error, before `sync_previous_threads`. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/operations/deleted_thread_blocks_other_uploads.py`, an expected failure
