# `cdg rpc` aborted at its first warning if stderr was on a full disk
- Status: fixed
- Scripts: `warning_aborts_on_full_disk`
- Finder: a model that tested the clients
- Symptom: SIGABRT without a response.
- Cause: The logger reported its failed write with `eprintln!`, which panics.
- Fix: The logger and the final error message ignore a failed write to stderr.
- Test: `crates/cdg/tests/rpc/full_disk.rs::a_sync_that_cannot_flush_or_store_its_download_fails_as_storage`
