# A forced recovery does not count a demoted node
- Status: fixed
- Scripts: `forced_recovery_ignores_demoted_node`
- Finder: a model that tested the operator's tools
- Symptom: If a machine is lost while another node is demoted, `force-recover` exits 1 although two of three nodes run.
- Cause: A forced recovery needs a majority of the voters, and only one of the two voters is left.
- Fix: The running voter and the demoted node elect a leader in a new epoch, which commits them as the voters. They intersect every quorum of the old set.
- Test: the scenario `forced_recovery_ignores_demoted_node`; `forced_recovery_counts_the_demoted_node` in the simulator's scenarios
