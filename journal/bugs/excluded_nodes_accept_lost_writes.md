# Nodes that a forced recovery excluded can acknowledge writes that are then discarded
- Status: open
- Kind: data loss
- Known issue: If a voter and a witness that `cdg cluster force-recover` ignored return while one remaining voter is down and the other has an empty or old disk, they acknowledge writes on the earlier timeline. The cluster discards those when the last voter returns
- Advice: After a forced recovery, start the ignored nodes only while both remaining voters run
- Expected failure: `witness::nodes_that_a_forced_recovery_excluded_acknowledge_no_lost_write`
- Scripts: none
- Finder: a model that reviewed the allowances of the random tests
- Cause: The three running nodes have the evidence of a voter that lost its disk beside a dead one, where the group must continue. That is a true twin, and outside the documented fault model, but its outcome loses acknowledged writes.
- Fix: None. It can become a limit with a test that a store uploads those deltas again, since the timeline changes. `Disasters::has_excluded_node` keeps the simulator from this history.
- Test: a simulator scenario, an expected failure
