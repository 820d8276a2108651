# If a node cannot connect to one host's peer port, it serves none of that host's threads, and the cluster reports healthy
- Status: open
- Kind: crashes and hangs
- Known issue: If a node cannot connect to one host's peer port, it serves none of that host's threads, and the cluster reports healthy
- Advice: List every node in `CDG_SERVER`, and open the peer port both ways
- Scripts: `one_way_peer_cut_blocks_syncs`
- Finder: a model that tested the cluster
- Trigger: A firewall drops connections from node X to port 7401 of node L only. X has no replica of the thread (four or more nodes), or restarts (three nodes). A client reaches only X.
- Symptom: Syncs fail with "the shard has no leader" or time out; a few pass by chance. With five nodes, status is healthy and X's `/readyz` is 200.
- Expected: X forwards the session, as when both directions are blocked.
- Cause: L hears nothing from X, so `broadcast` (crates/cdg-replication/src/peers.rs:455) sends X no announcements. X still receives L's pings and reaches its client port, so crates/cdg-server/src/forwarding/probes.rs:109-145 selects no indirect route.
- Elsewhere: `cdg clone` with every address also fails if it connects to X: "the shard of a blob has no leader" (seen 3 times).
- Fix: None yet.
- Test: the scenario, an expected failure
