# Low disk space blocks the removal of another node
- Status: open
- Scripts: `low_disk_blocks_node_removal`
- Finder: a model that tested the core
- Symptom: One node with low disk space blocks the removal of another, dead node.
- Cause: `Membership::rebalance` assigns replicas to that node, and `plan_change` neither adds them there nor chooses another. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/cluster/low_disk_blocks_node_removal.py`, an expected failure
