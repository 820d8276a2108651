# RPC requests waited for the network behind a read of pending text
- Status: fixed
- Scripts: `write_waits_for_fetch`, `fetch_delays_earlier_response`
- Finder: a model that tested the clients
- Symptom: With the cluster unreachable, earlier and later requests were answered only at the read's timeout.
- Cause: The fetch blocked with the session lock held and the output unflushed.
- Fix: The read is fixed to its version, and runs again when the text has arrived. Its response can follow those of later requests, as that of `sync` does.
- Test: `crates/cdg/tests/rpc/files_first.rs::a_read_of_pending_text_delays_no_request_and_sees_no_later_write`
