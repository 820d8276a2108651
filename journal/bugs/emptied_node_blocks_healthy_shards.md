# A node with a new disk takes the lead of healthy shards, and then refuses all their sessions
- Status: open
- Scripts: `emptied_node_blocks_healthy_shards`
- Finder: a model that tested the cluster under faults
- Symptom: While other shards have no leader, a node with a new disk takes the lead of healthy shards, and refuses all their sessions.
- Cause: The timeline needs the replica set of every group, which a new node learns only from each group's leader. It accepts leadership without it. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/cluster/emptied_node_blocks_healthy_shards.py`, an expected failure
