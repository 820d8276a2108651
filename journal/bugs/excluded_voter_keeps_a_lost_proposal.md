# Two leaders of one forced recovery that each lose an unsynced entry can block all elections
- Status: open
- Kind: crashes and hangs
- Known issue: If both nodes of a forced recovery lose power in turn, each within one fsync of writing an entry as the leader, and the excluded node returns at the first of these moments, the shard may stay without a leader
- Advice: After a forced recovery, wait until the cluster is healthy before you stop a node
- Expected failure: `step::tests::node_is_electable_while_only_the_excluded_voter_has_a_proposal`
- Finder: the quorum model's exhaustive search of `force-demoted` with two campaigns. The simulator has not shown it.
- Symptom: The committed voters are 0 and 1, and the forced voters were 0 and 2. Only node 1 has the proposal of the forced set, and only node 2 has an entry of a later term. No data is lost.
- Cause: Node 0 requires the vote of node 1, which has a longer log. By the proposal, node 1 requires the vote of node 2, which has a longer log still. Node 2 is a learner without the proposal, so it cannot campaign. The rules of [the related fix](shard_stays_leaderless_after_forced_recovery.md) neither cause nor cover this state.
- Options: A node that a forced proposal demotes could keep the committed quorum, or a leader could fsync a forced proposal before it sends it. Neither has been checked.
- Test: It replays the steps in the model. `--ignore-electability` lets a search continue past this state.
