# `/readyz` stays 200 on a witness or a drained node that is cut off from every peer
- Status: open
- Kind: other
- Known issue: `/readyz` stays 200 on a witness or a drained node that is cut off from every peer
- Advice: Use `cdg cluster status --check`
- Scripts: `cut_off_witness_is_ready`
- Finder: a model that tested the cluster
- Trigger: Partition a node without replicas from all other nodes.
- Symptom: 200 after 28 s, while a sync through that node fails as `unavailable`.
- Expected: 503, as on a node with replicas, so that a load balancer stops sending clients there.
- Cause: crates/cdg-server/src/http/mod.rs:121 uses `lacks_quorum` (crates/cdg-replication/src/status.rs:42), which examines only the shards in which the node votes. `detect_isolation` (crates/cdg-server/src/forwarding/probes.rs:161) resets its count while no peer is reachable.
- Elsewhere: a new node before its first replica, and a removed node that still runs (read).
- Fix: None yet.
- Test: the scenario, an expected failure
