# Nodes that a forced recovery excluded can acknowledge writes that are then discarded
- Status: open
- Kind: data loss
- Known issue: If a voter and a witness that `cdg cluster force-recover` ignored return while one remaining voter is down and the other has an empty or old disk, they acknowledge writes on the earlier timeline. The cluster discards those when the last voter returns. Each store keeps its deltas, and uploads them again at its next sync
- Advice: After a forced recovery, start the ignored nodes only while both remaining voters run
- Expected failure: `witness::nodes_that_a_forced_recovery_excluded_acknowledge_no_lost_write`
- Scripts: `excluded_nodes_accept_lost_writes`
- Finder: a model that reviewed the allowances of the random tests
- Cause: The three running nodes have the evidence of a voter that lost its disk beside a dead one, where the group must continue. That is a true twin, and outside the documented fault model, but its outcome loses acknowledged writes.
- Fix: None yet. This proof covers only an old disk after a reboot in a cluster of four. Voters A, B and C have the witness W. In both of two executions A and W lose power, and C's disk is copied. In the first, the operator then forces recovery on B and C. In the second, nobody does, so B and C have no quorum and change nothing. In both, B then stops, C gets the copy or an empty disk and reboots, and A and W return. The forced recovery could write only to B's and C's disks and restart markers, since a cluster of four has no other machine, and neither is left. So A, C and W have equal disks and receive equal packets in both, also from a store that has not synced meanwhile. The second execution is one dead node and one bad disk, where a group with a witness [must continue](../../docs/guarantees.md). So they acknowledge in the first too. Refusing in both would end that promise for every reboot, because C cannot tell an old disk from its own. The first execution has two bad disks, since the excluded node counts as one.
- Test: The scenario runs both executions with an old and an empty disk. It checks that the second keeps the delta, and that after the first one sync of the store returns it and nothing of the forced timeline is lost. A store that is deleted before that sync loses it. The simulator scenario remains an expected failure; `Disasters::has_excluded_node` keeps the random simulation from this history.
- Review: rejected as a limit by a model that did not write the proof. The evidence is equal for an old disk after a reboot in a cluster of four, but three things are missing. (1) The outcome is not safe: the write is acknowledged and then discarded without a notice, and only a surviving store returns it. (2) An empty disk is no twin of a reboot, since C can tell that it is empty. The table of the guarantees promises to continue after a reboot, not after a lost disk beside a dead node, so both executions could wait for `force-recover`. (3) More evidence can be recorded. In the simulator's expected failure C does not reboot, so its restart marker survives, and could hold the forced history. A larger cluster also has other nodes that learn that history. The proof covers neither.
