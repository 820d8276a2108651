# After a power loss during live sync, a write took effect twice
- Status: fixed
- Scripts: `retry_after_power_loss`, `watcher_records_twice_after_power_loss`
- Finder: a model that tested the clients, and one that tested disk faults
- Symptom: A write that was retried with its `request_id`, or an edit that a watcher recorded again, appeared twice on every replica.
- Cause: Deltas were uploaded before their fsync. A power loss dropped the commit with its request ID or recording state, and the host returned only the deltas.
- Fix: The sync thread makes the unacknowledged commits of all processes durable before it uploads any. A live edit therefore reaches other replicas one local fsync later.
- Test: `crates/cdg-client/tests/store/upload_durability.rs::reading_deltas_for_upload_makes_their_commit_durable`
- Scenario: keep
