# A delayed `add-node` undoes a removal
- Status: open
- Scripts: `delayed_add_node_undoes_removal`
- Finder: a model that tested the core
- Symptom: A removed node becomes a member again when a delayed copy of its `add-node` request arrives.
- Cause: `ChangeMembership` carries no expected version, and `add_member` accepts a removed ID. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/cluster/delayed_add_node_undoes_removal.py`, an expected failure
