# On a full disk, the first write after a sync ended `cdg rpc` and stayed in the store
- Status: fixed
- Scripts: `full_disk_after_sync`
- Finder: a model that tested the clients
- Symptom: The process exited without a response, and the next one saw the write.
- Cause: The commit fitted the last page of the log, but its flush had to copy the commits beyond the watermark to a new page.
- Fix: The commit and those copies are one record, so a full disk refuses both. A refused write no longer causes a flush, and a retry whose flush fails is answered as `storage`.
- Test: `crates/cdg/tests/rpc/full_disk.rs::a_write_that_cannot_become_durable_is_refused_and_changes_nothing`, `crates/cdg/tests/rpc/full_disk.rs::a_retried_write_that_cannot_be_flushed_fails_as_storage`
