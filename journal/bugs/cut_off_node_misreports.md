# A node without peers stayed ready and reported a total outage
- Status: fixed
- Scripts: `cut_off_node_misreports`
- Finder: a model that tested operations
- Symptom: `/readyz` returned 200, and `cdg cluster status` said "unavailable" while all syncs succeeded.
- Cause: Readiness ignored reachability, and the command printed the first server's view.
- Fix: A node without a majority in one of its shards is not ready. If a view lacks a host, the command compares those of all configured servers, which takes up to 2 s. It also asks the members that this view calls unreachable, and takes their view if it is `degraded`, so `--check` still fails. If it reaches no other node, it prints the cut-off node's view.
- Test: `crates/cdg/tests/cluster/partitions.rs::node_without_peers_is_not_ready_and_does_not_decide_the_status`
