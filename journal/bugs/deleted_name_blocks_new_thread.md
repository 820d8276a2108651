# A new thread with a deleted thread's name never uploads
- Status: fixed
- Scripts: `deleted_name_blocks_new_thread`
- Finder: a model that tested the operator's tools
- Symptom: Every sync said that the thread was deleted.
- Cause: The claim of the name returned its probe's error.
- Fix: A thread without acknowledged deltas takes a free name.
- Test: `repository::a_deleted_thread_blocks_neither_other_threads_nor_a_new_one_of_its_name`
