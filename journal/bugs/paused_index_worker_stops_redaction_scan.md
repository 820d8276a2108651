# A paused index worker stops the erasure of later copies of a secret
- Status: fixed
- Scripts: `paused_index_worker_stops_redaction_scan`
- Finder: a model that tested the operator's tools
- Symptom: A later copy of a redacted secret was still served after 60 s.
- Cause: The loop that waits for the index worker was the scan's only source of changes.
- Fix: A separate task passes the changes to the scan, and buffers them for the index worker.
- Test: `crates/cdg/tests/rpc/redaction.rs::a_paused_index_worker_does_not_stop_the_scan`
