# A shard never elected a leader after a forced recovery and a power loss
- Status: fixed
- Finder: a model that ran random seeds of the simulator
- Symptom: In the disasters of seed 195762357412461 at c44b0044, all four nodes reported the voters 1 and 2, the learner 4 and no leader for 150 s.
- Cause: The forced voters 2 and 4 elected node 4, which lost power with an entry that only it had. Forced voters are held in memory, so node 4 returned as a learner that could not campaign, and refused its vote to a shorter log. Node 2 still had its forced voters, and required that vote. Node 1 was behind node 2. The first guess, that only the learner had the floor's entry, was wrong.
- Invariant: While all nodes run on intact disks, some node can win an election: a node whose vote is required can either grant it or lead. The quorum model now checks this in every state after a forced recovery (`NoElectableNode`), and has found [one more violation](excluded_voter_keeps_a_lost_proposal.md).
- Fix: A voter without a leader drops its forced voters once it has reached its floor and all voters run; this equals a restart with the marker. A learner whose log proposes it as one of two voters may campaign, and the other one follows it after a report of that proposal. Floors, the log comparison and quorums are unchanged.
- Rejected: The first rule alone fixes the seed, but deadlocks once both logs hold the proposed set. Following a learner only by the proposal in the follower's own log deadlocks too: the model found a run in which the excluded voter holds the proposal and the follower has lost it.
- Test: `tools/cdg-sim/tests/scenarios/demotion.rs::group_elects_a_leader_after_one_or_two_interrupted_forced_recoveries` reboots the learner after each round of packets, and replaces the replay of the seed. It fails without either rule, as do the model's mutations `voter-keeps-forced-voters` and `proposed-voter-cannot-lead`.
- Runs: The simulator passed 3,000 seeds from 237046442560877. With `--ignore-electability`, the model's `force-demoted` is complete for two campaigns, in 31,851,293 states. With the new check, `force-demoted` and `force-witness` are complete for one campaign, and random walks of 10,000,000 steps with four campaigns found nothing in them, in `force-move` or in `everything`.
