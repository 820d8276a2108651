# One cut link between two nodes stopped token checks and blobs
- Status: fixed
- Scripts: `one_cut_link_blocks_user_tokens`, `one_cut_link_blocks_blobs`
- Finder: a model that tested the cluster
- Symptom: Syncs with user tokens, clones with blobs and blob erasures timed out, although every shard had a host.
- Cause: A node forwarded requests only directly to a leader that it heard.
- Fix: Members probe one another's client ports every second, and each answer lists the members that its sender reaches. A node forwards sessions, requests, blob operations and searches through such a member when it cannot reach a leader itself. Cost: one small request a second for each pair of members and direction. A node of 0.3 is never chosen as a detour. The first version marked a site node's requests as final, which stopped its blobs; `site_node_that_cannot_reach_the_host_uses_another_member` now covers that.
- Test: `crates/cdg/tests/cluster/partitions.rs::every_node_serves_tokens_blobs_and_erasures_across_one_cut_link`
