# A checkout on a machine that is cloned with its machine ID stays an owner
- Status: fixed
- Scripts: `cloned_machine_stays_owner`
- Finder: the model that fixed the wider bug; a model that listed the known issues reproduced it
- Symptom: `git stash -u` in the copy moved the original off `main`, and deleted a file in a clone. The scenario mounts the copied disk at the same path in another mount namespace; it does not boot a second machine.
- Cause: The path, the inode numbers and the machine ID are unchanged, so `Location::is_snapshot_of` sees only what a restart also changes. The fix of [the wider bug](disk_snapshot_stays_owner.md) left this trigger.
- Fix: A directory's actors now carry its random tag, and its store lists those that it wrote. A directory that downloads any other delta with that tag has a clone: it leaves the branch before its files change, and takes a new ID. Two identical machines cannot know which is the original, so the one that uploads first keeps the branch ([decision](../hold-scope.md)).
- Test: `tests/scenarios/disks/cloned_machine_stays_owner.py`; in `idle_stash` and `idle_clean` the copy uploads first
- Review: by a model that did not write it: `earlier` keeps its trigger and asserts more. If the copy uploads first, the original still leaves the branch, which is [a limit](idle_original_leaves_branch_of_clone.md).
