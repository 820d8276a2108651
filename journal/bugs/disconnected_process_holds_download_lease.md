# A process that could not reach its node held the download lease
- Status: fixed
- Scripts: `disconnected_process_holds_download_lease`
- Finder: a model that tested the clients
- Symptom: Other processes on the store could not sync through healthy nodes.
- Cause: Each connection attempt took the lease, and a renewal needed no progress.
- Fix: Only an open session takes it, and it stops renewing after 3 s without progress.
- Test: `crates/cdg-host/tests/protocol/files_first.rs::a_session_without_progress_does_not_renew_the_download_lease`
