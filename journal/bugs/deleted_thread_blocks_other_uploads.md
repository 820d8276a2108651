# A deleted thread blocks the repository's other uploads
- Status: fixed
- Scripts: `deleted_thread_blocks_other_uploads`
- Finder: a model that tested operations
- Symptom: `cdg sync` failed before it reached them.
- Cause: It returned at the current thread's error.
- Fix: If the host refuses the current thread, the others are still synced.
- Test: `repository::a_deleted_thread_blocks_neither_other_threads_nor_a_new_one_of_its_name`
