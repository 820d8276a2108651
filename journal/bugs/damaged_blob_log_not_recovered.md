# A sync never restored the blobs that the shared blob store had lost
- Status: fixed
- Scripts: `damaged_blob_log_not_recovered`
- Finder: a model that tested the clients
- Symptom: After the documented recovery, `cdg sync` and `cdg verify` succeeded while `cdg show` still lacked an acknowledged blob.
- Cause: The sync cursor is in the thread's store, which was intact, and `cdg verify` checked only the blobs that were present.
- Fix: A blob store that opens without its watermark starts a new epoch, which makes each thread request its missing blobs. So does a read that misses a blob, and so does `cdg verify`, which lists `missing_blobs` and exits 1. After a rollback of the blob store with its watermark, one of those must precede the sync.
- Test: `crates/cdg/tests/worktree/syncing.rs::a_sync_restores_the_blobs_that_the_shared_blob_store_has_lost`
