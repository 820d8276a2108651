# One deletion is executed and audited twice if its commit is slow
- Status: open
- Kind: wrong answers
- Known issue: If a deletion takes over about 25 ms and several servers are set, `cdg audit` can list it twice
- Advice: Count one `delete` event for each thread
- Scripts: `audit_lists_deletion_twice`
- Finder: a model that tested the fixes of deletions, `--allow` and damage marks
- Symptom: With fsyncs of 50 ms, ten commands give 20 `delete` events, and with one server set, ten. docs/guides/audit.md lists equal changes by one user within a minute once. It also occurs before 3d268bf2, whose further commit makes a deletion slower. On a loaded machine with node faults, concurrent runs repeated 64 of 768 deletions with that commit, and 11 of 938 without it. Without faults, 46 of 262 were repeated with it.
- Cause: By reading: the deletion is the first request of its connection, so `probe_during_handshake` (crates/cdg-sync/src/dialer.rs) takes the wait for a slow handshake after `FIRST_PROBE_DELAY_MS`. `RequestChannel` then sends the request again to another server. `prepare_deletion` accepts a deleted thread, so the host writes another purge and event. `read_audit_log` merges only changes of policies and fingerprints.
- Fix: None yet. Write only the barrier for a thread that is already deleted or has a pending deletion.
- Test: the scenario, an expected failure
