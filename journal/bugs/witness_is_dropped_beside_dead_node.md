# Beside a dead node, a 3 s pause or reboot removes a witness until that node returns, so the next tolerated failure stops the thread
- Status: open
- Kind: crashes and hangs
- Known issue: Beside a dead node, a 3 s pause or reboot removes a witness until that node returns, so the next tolerated failure stops the thread
- Advice: Replace a dead node soon
- Scripts: `witness_is_dropped_beside_dead_node`
- Finder: a model that tested the cluster
- Trigger: Ordinary faults in sequence. Three nodes and a witness: a voter dies, the host pauses for 3 s, later the host dies and the first node returns. Five nodes: a voter dies, a witness reboots, later the other witness dies.
- Symptom: `sync` is `unavailable`. After the pause, status lists no witness although it never failed, and the dead voter is demoted. The rebooted witness is not added again.
- Expected: The thread syncs. Three of four members run, or two voters and a witness.
- Cause: crates/cdg-replication/src/group/witness_choice.rs:101 trusts the witness's last ping, which names the paused host as unreachable. Lines 25-37 add a witness only if every voter has caught up, and line 63 none after a demotion. Status confirms the sets; the ping is only read.
- Elsewhere: a witness that is down when the voter dies (read).
- Fix: None yet.
- Test: the scenario, an expected failure
