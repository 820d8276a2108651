# A refused sync of a deleted thread uploads its blobs
- Status: fixed
- Scripts: `deleted_thread_uploads_blobs`
- Finder: a model that tested the operator's tools
- Symptom: The sync failed because its thread was deleted, but its new binary file was on all nodes and in the next backup.
- Cause: A client sent blobs in its first flight, and a blob request names no thread.
- Fix: Content waits until the host has accepted the session. Cost: one more round trip for a new process with a new blob of up to 64 KiB, so the test of flights expects 3 and not 2. Larger blobs already waited for their check.
- Test: `tests/scenarios/secrets/deleted_thread_uploads_blobs.py`, and `round_trips::new_blob_of_a_deleted_thread_is_not_stored` in `cdg-protocol`
