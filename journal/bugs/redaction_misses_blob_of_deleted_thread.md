# A redaction misses the blobs of a deleted thread
- Status: fixed
- Scripts: `redaction_misses_blob_of_deleted_thread`
- Finder: a model that tested the operator's tools
- Symptom: After a thread is deleted, `cdg redact --text` exits 0 and leaves a secret in its imported files.
- Cause: A deletion keeps the blobs, and the search reached blobs only through existing threads.
- Fix: After the threads, the leader of each shard searches all stored blobs of the project, except manifest parts. The client erases the matches in the blobs that no thread's search has reported, so the characters that a replacement has reused stay. If a thread could not be searched, this step is skipped and reported. A model that checked the first version found two gaps, now closed: a local redaction that could not be uploaded counted as covering its blob, and compressed blobs were not reported. Cost: each command reads all blobs of the project once more, with a new request. Nodes of 0.3 refuse that, which the command prints without failing. It left the trigger [`password_of_deleted_thread_returns`](password_of_deleted_thread_returns.md).
- Test: `crates/cdg/tests/rpc/redaction.rs::the_blobs_of_a_deleted_thread_and_of_interrupted_uploads_are_redacted`, `a_search_for_a_path_keeps_the_manifest`, `the_store_of_a_deleted_thread_erases_its_blobs_and_a_compressed_one_is_reported`
