# A leader that could not replicate kept its shards
- Status: fixed
- Scripts: `mtu_black_hole_keeps_leadership`
- Finder: a model that tested the core
- Symptom: With a path that dropped packets over 1,400 bytes, syncs of its threads timed out, and status named no problem.
- Cause: Heartbeats are small, and have their own connection.
- Fix: That connection carries 1,792 bytes of padding at its start and every 2 s, so it fails with the others. Nodes of 0.3 accept the padding. A path that drops only packets larger than that is not detected.
- Test: `crates/cdg/tests/cluster/partitions.rs::node_whose_large_packets_are_lost_is_replaced`
- Scenario: keep
