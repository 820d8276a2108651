# A thread does not sync although two of its three nodes run
- Status: fixed
- Scripts: `two_running_nodes_unavailable`
- Finder: a model that tested the documented limits
- Symptom: If a second node restarts or dies around the time of the first one's outage, a thread does not sync although two of its three nodes run.
- Cause: A restarted node waits for all other voters, and a demoted voter needs both others for its promotion. On three nodes, each variant was indistinguishable from a run with one old disk.
- Fix: More evidence is recorded; see [the design](../restart-markers-and-witnesses.md). A restart marker proves that a disk is current after a process restart (`crash`). A witness covers `reboot` and `return`. Three nodes without a witness still wait in those two cases, as they must:
  - `reboot`: nodes 1 and 2 acknowledge a delta that node 3 lacks, node 1 dies, and node 2 boots from an old copy of its disk. Nodes 2 and 3 then see what they see in the scenario, and proceeding loses that delta.
  - `return`: node 3 has every delta, so it could continue with node 1. But node 2 still holds the set {2, 3}. If node 1 then dies and node 3 restarts on an old copy, nodes 2 and 3 recover from each other and lose the deltas of nodes 1 and 3.
- Test: `tests/scenarios/general/two_running_nodes_unavailable.py`; `restart_marker.rs` and `witness.rs` of the simulator's scenarios
- Review: by a model that did not write it: fixed for `crash`. The case `return` passes only with an added witness, so its original trigger is [a separate limit](returning_node_needs_witness.md).
