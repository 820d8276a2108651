# One deletion is executed and audited twice if its commit is slow
- Status: fixed
- Kind: wrong answers
- Scripts: `audit_lists_deletion_twice`
- Finder: a model that tested the fixes of deletions, `--allow` and damage marks
- Symptom: With fsyncs of 50 ms, ten commands give 20 `delete` events, and with one server set, ten. docs/guides/audit.md lists equal changes by one user within a minute once. It also occurs before 3d268bf2, whose further commit makes a deletion slower. On a loaded machine with node faults, concurrent runs repeated 64 of 768 deletions with that commit, and 11 of 938 without it. Without faults, 46 of 262 were repeated with it.
- Cause: By reading: the deletion is the first request of its connection, so `probe_during_handshake` (crates/cdg-sync/src/dialer.rs) takes the wait for a slow handshake after `FIRST_PROBE_DELAY_MS`. `RequestChannel` then sends the request again to another server. `prepare_deletion` accepts a deleted thread, so the host writes another purge and event. `read_audit_log` merges only changes of policies and fingerprints.
- Fix: If the thread is deleted, or a deletion of it is pending or proposed while the request's job reads the shard, the host writes no purge and no event. It answers after two empty entries, so the first deletion and a commit index that covers it are stored.
- Rejected: Checking only the stored status and the pending deletions. A deletion can be applied between the job's read and its completion.
- Limits: A second user who deletes a deleted thread gets no event. A host of 0.4 still repeats the deletion.
- Test: the scenario, and `repeated_deletion_is_answered_without_an_audit_event`
