# One node with low disk space blocks the removal of another
- Status: fixed
- Scripts: `low_disk_blocks_node_removal`
- Finder: a model that tested the cluster
- Symptom: `cdg cluster remove-node` never ended, although three nodes had space.
- Cause: The placement assigned replicas to the node without space, and no leader moves one there.
- Fix: The membership leader replaces such a target by an active node with space, if the group then spans as many zones. The same holds for draining and lost nodes. Cost: the placement is uneven until the next change of the membership.
- Test: `tools/cdg-sim/tests/scenarios/degradation.rs::replicas_of_a_removed_node_avoid_a_node_without_disk_space`
