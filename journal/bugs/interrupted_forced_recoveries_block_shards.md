# Two interrupted forced recoveries leave shards without a host, with all three nodes running
- Status: fixed
- Scripts: `interrupted_forced_recoveries_block_shards`
- Finder: a model that tested the documented limits
- Symptom: Two interrupted forced recoveries leave shards without a host, with all three nodes running.
- Cause: Two nodes held different uncommitted recovery IDs, and the third waited for the operator whenever two reports diverged.
- Fix: A history serves only after a replica set has published it. If all voters have reported and none holds such a set, committed or proposed, neither history has served, so recovery finishes and an election decides. An explicit-state model of this rule holds for two or three forced recoveries with one empty or old disk, delayed packets and demotion. With two overlapping empty disks, which exceeds the fault model, it loses an entry with and without the rule. No cost.
- Test: `tools/cdg-sim/tests/scenarios/identity.rs::two_interrupted_forced_recoveries_need_no_operator`
