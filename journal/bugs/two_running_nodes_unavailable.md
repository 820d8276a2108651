# A thread does not sync although two of its three nodes run
- Status: open
- Kind: crashes and hangs
- Known issue: If a second node reboots or dies around the time of the first one's outage, a thread does not sync although two of its three nodes run
- Advice: Start the third node
- Scripts: `two_running_nodes_unavailable`
- Finder: a model that tested the documented limits
- Symptom: If a second node restarts or dies around the time of the first one's outage, a thread does not sync although two of its three nodes run.
- Cause: A restarted node waits for all other voters, and a demoted voter needs both others for its promotion.
- Fix: none. Each variant is indistinguishable from a run with one old disk, which the cluster must survive.
  - `crash`: nodes 1 and 2 acknowledge a delta that node 3 lacks, node 1 dies, and node 2 restarts on an old copy of its disk. Nodes 2 and 3 then see what they see in the scenario, and proceeding loses that delta. Only a bound on delays, such as a lease, or a counter that cannot be rolled back would tell the two apart.
  - `return`: node 3 has every delta, so it could continue with node 1. But node 2 still holds the set {2, 3}. If node 1 then dies and node 3 restarts on an old copy, nodes 2 and 3 recover from each other and lose the deltas of nodes 1 and 3. To prevent that, they would have to wait for the demoted node, so no node could restart while another is dead, which is the more frequent case.
- Test: `tests/scenarios/general/two_running_nodes_unavailable.py`, an expected failure
