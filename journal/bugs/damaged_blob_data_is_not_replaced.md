# A damaged blob in the shared store is never replaced
- Status: fixed
- Scripts: `damaged_blob_data_is_not_replaced`
- Finder: a model that tested the operator's tools
- Symptom: After one flipped bit in `blobs/data`, `cdg verify` failed, and so did `cdg status` in a new thread, although git and the cluster had the blob.
- Cause: The store still lists the blob, so neither a sync nor an import stores it again.
- Fix: A store lists only blobs that it can read. A read that fails its checksum removes the damaged blobs by a seal, so they are missing, and every thread of the repository requests them. A damaged table page in the shared blob store is dropped with its blobs; in a store with request results it stays an error, because losing one would repeat a write. `cdg verify` removes them all, and downloads them without uploading. The first version let that read return no content, which the bit flip test counted as a wrong answer; it now returns the error.
- Test: the scenario, and `crates/cdg-client/tests/store/damage.rs::a_damaged_blob_becomes_missing_and_can_be_stored_again`
