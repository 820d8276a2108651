# An idle original leaves its branch if the machine's clone uploads first
- Status: limit
- Known issue: If a machine is cloned with its machine ID and network adapter, the one that uploads first keeps the branch, also if git has discarded shared work there. The other keeps its files, leaves the branch and says so
- Advice: Give a cloned machine a new machine ID before running cdg. `cdg switch` returns to the branch
- Scripts: `cloned_machine_stays_owner`
- Finder: a model that reviewed the limits and the replaced tests
- Symptom: `git stash -u` or `git clean` in the clone removed a shared file from `main`, and the original left `main`.
- Cause: This part of [the wider bug](cloned_machine_stays_owner.md) remains after its fix.
- Proof: Until one of them uploads, both machines have equal disks and identities, and the cluster has heard from neither. So the clone's history equals that of an original which was restarted and never cloned, and which must stay the owner.
- Safe outcome: No file of the original changes, and its sync names the cause and the command that returns. The thread's history keeps the discarded text.
- Test: the cases `idle_stash` and `idle_clean` of the scenario
- Review: accepted by a model that did not write the fix or its tests: only while the other machine has uploaded nothing since the cloning.
