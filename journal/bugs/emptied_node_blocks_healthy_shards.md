# A node with a new disk refuses the sessions of healthy shards
- Status: fixed
- Scripts: `emptied_node_blocks_healthy_shards`
- Finder: a model that tested the cluster
- Symptom: While other shards had no leader, the node answered that it did not know the timeline.
- Cause: The timeline needs the replica set of every group, which only that group's leader announced.
- Fix: A node queries all members for each set that it lacks.
- Test: `tools/cdg-sim/tests/scenarios/recovery.rs::empty_node_learns_the_timeline_while_other_groups_have_no_leader`
