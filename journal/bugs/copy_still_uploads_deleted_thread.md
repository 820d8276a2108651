# Early redactions let a copy upload a deleted thread
- Status: fixed
- Scripts: `copy_still_uploads_deleted_thread`
- Finder: a model that checked recent fixes
- Symptom: After four offline redactions before the first sync, an earlier copy of the checkout uploaded the deleted thread as `NAME-KEY`.
- Cause: Redactions are uploaded first, so they were all of the actors that [copy_uploads_deleted_thread](copy_uploads_deleted_thread.md) records.
- Fix: The record skips entries of redactions.
- Test: the scenario `copy_still_uploads_deleted_thread`
