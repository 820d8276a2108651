# A checkout on a machine that is cloned with its machine ID stays an owner
- Status: open
- Kind: wrong answers
- Known issue: A machine that is cloned with its machine ID and network adapter stays the owner. If git there discards work from before the cloning, the original leaves the branch, and clones without git follow that change
- Advice: Join with `cdg clone` on the new machine, or give it a new machine ID
- Scripts: `cloned_machine_stays_owner`
- Finder: the model that fixed the wider bug; a model that listed the known issues reproduced it
- Symptom: `git stash -u` in the copy moved the original off `main`, and deleted a file in a clone. The scenario mounts the copied disk at the same path in another mount namespace; it does not boot a second machine.
- Cause: The path, the inode numbers and the machine ID are unchanged, so `Location::is_snapshot_of` sees only what a restart also changes. The fix of [the wider bug](disk_snapshot_stays_owner.md) left this trigger.
- Fix: Partial. The copy's `git stash` undoes changes that it has received, so the gate holds it. A change by git that is held entirely writes no git record, and so moves nobody off the branch ([holds](../holds.md)).
- Test: `tests/scenarios/disks/cloned_machine_stays_owner.py`; `earlier` is an expected failure
