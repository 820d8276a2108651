# Two leaders of one forced recovery that each lose an unsynced entry can block all elections
- Status: fixed
- Finder: the quorum model's exhaustive search of `force-demoted` with two campaigns. The simulator has not shown it.
- Symptom: The committed voters are 0 and 1, and the forced voters were 0 and 2. Only node 1 has the proposal of the forced set, and only node 2 has an entry of a later term. No data is lost.
- Cause: Node 0 requires the vote of node 1, which has a longer log. By the proposal, node 1 requires the vote of node 2, which has a longer log still. Node 2 is a learner without the proposal, so it cannot campaign. The rules of [the related fix](shard_stays_leaderless_after_forced_recovery.md) neither cause nor cover this state.
- Invariant: While all nodes run on intact disks, a node whose vote is required can either grant it or lead.
- Fix: One of two committed voters ignores a proposed set that excludes it. Node 1 then needs only node 0, whose log is shorter. That quorum intersects the forced one, and commits the proposal with its first entry, after which node 1 steps down.
- Rejected: The same rule for an ordinary demotion of one of three voters, on paper: the demoted node could commit with one voter while the other recovers from one report. An fsync before the proposal is sent would change the append path for one rare entry.
- Test: `step::tests::node_is_electable_while_only_the_excluded_voter_has_a_proposal` replays the steps in the model, and no longer expects a failure. [The design](../restart-markers-and-witnesses.md#disks-that-lack-a-forced-recovery) lists the searches.
