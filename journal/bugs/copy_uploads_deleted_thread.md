# A copy of a checkout uploads a deleted thread under another name
- Status: fixed
- Scripts: `copy_uploads_deleted_thread`
- Finder: a model that tested the operator's tools
- Symptom: A checkout was copied before its first sync, and the original's thread was deleted. The copy uploaded the same deltas as `NAME-KEY`.
- Cause: Since [deleted_name_blocks_new_thread](deleted_name_blocks_new_thread.md), any thread without acknowledgements took a free name, because the deletion's record named no delta.
- Fix: A deletion keeps the first four actors of the log under a new key, which 0.3 ignores. The refusal names them, and a store that has one stays deleted. A thread that 0.3 deleted, or that a restored cluster never held, has no such record.
- Test: the scenario `copy_uploads_deleted_thread`
