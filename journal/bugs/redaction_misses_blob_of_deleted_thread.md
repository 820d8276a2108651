# A redaction misses the blobs of a deleted thread
- Status: open
- Scripts: `redaction_misses_blob_of_deleted_thread`
- Finder: a model that tested the operator's tools
- Symptom: After a thread is deleted, `cdg redact --text` exits 0 and leaves a secret in its imported files.
- Cause: A deletion keeps the blobs, and the search reaches blobs only through existing threads. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/operations/redaction_misses_blob_of_deleted_thread.py`, an expected failure
