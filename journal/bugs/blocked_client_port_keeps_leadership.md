# A node with a blocked client port kept its leaderships
- Status: fixed
- Scripts: `blocked_client_port_keeps_leadership`
- Finder: a model that tested the cluster
- Symptom: Every user's sync timed out, while status said "healthy".
- Cause: Leadership and health depended only on the peer port.
- Fix: A node that gets no probe for 10 s, or no answer from any of several peers, has the condition `blocked_client_port`. It hands over, and the cluster is not healthy. `cdg cluster status` of 0.3 cannot decode a status with that condition.
- Test: `crates/cdg/tests/cluster/partitions.rs::node_with_a_blocked_client_port_hands_over_until_it_is_reachable`
