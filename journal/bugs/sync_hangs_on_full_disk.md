# On a full disk, `sync` was never answered
- Status: fixed
- Scripts: `sync_hangs_on_full_disk`
- Finder: a model that tested the clients
- Symptom: No response, message or exit, whatever the timeout.
- Cause: A failed flush ended the background thread of `cdg rpc`, and the main thread noticed only at the end of input.
- Fix: A `sync` whose flush fails is answered as `storage`. Any other failure of that thread ends the process at once, with the same message and status as on the main thread.
- Test: `crates/cdg/tests/rpc/full_disk.rs::a_sync_that_cannot_flush_or_store_its_download_fails_as_storage`
