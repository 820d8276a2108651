# Adding a machine that still runs a drill stops the cluster
- Status: fixed
- Scripts: `add_node_at_drill_stops_cluster`
- Finder: a model that tested the operator's tools
- Symptom: All three nodes exited within 5 s of `add-node`.
- Cause: A node exits if a later restore answers at an active member's address, and a member is active before it is deployed.
- Fix: Only a member that votes in a shard counts.
- Test: the scenario `add_node_at_drill_stops_cluster`
