# A redaction misses the blobs of a deleted thread
- Status: open
- Scripts: `redaction_misses_blob_of_deleted_thread`
- Finder: a model that tested the operator's tools
- Symptom: After a thread is deleted, `cdg redact --text` exits 0 and leaves a secret in its imported files.
- Cause: A deletion keeps the blobs, and the search reaches blobs only through existing threads. No fix has confirmed this.
- Fix: none yet. An untested design: after the threads, each shard searches all blobs and unfinished pieces of the project, except manifest parts, and the client sends `BlobOperation::Redact` for the matches. It needs a new request, and would also cover the blobs of an interrupted upload.
- Test: `tests/scenarios/operations/redaction_misses_blob_of_deleted_thread.py`, an expected failure
