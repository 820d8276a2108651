# A shard never elects a leader after a forced recovery and a power loss
- Status: open
- Kind: crashes and hangs
- Known issue: If the first leader after `cdg cluster force-recover` loses power while it changes the shard's voters, and another voter reboots, the shard may stay without a leader although all nodes run
- Advice: After a forced recovery, wait until the cluster is healthy before you stop a node
- Expected failure: `shard_elects_a_leader_after_a_forced_recovery_and_a_power_loss`
- Finder: a model that ran random seeds of the simulator
- Symptom: In the disasters of seed 195762357412461 at c44b0044, all four nodes report the voters 1 and 2, the learner 4 and no leader for 150 s. Node 1 finishes its recovery again every 1.8 s, with its log at index 190 and a floor of 191.
- Cause: Not diagnosed. Node 4 became the leader at index 191 after the forced recovery, and lost power 0.3 s later with index 192. It may be the only node with the floor's entry, and a learner in that replica set.
- Test: It replays the seed, so a change of replication's timing can hide the bug. It needs a scripted scenario.
