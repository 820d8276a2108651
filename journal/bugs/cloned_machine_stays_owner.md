# A checkout on a machine that is cloned with its machine ID stays an owner
- Status: open
- Kind: data loss
- Known issue: A checkout on a machine that is cloned with its `/etc/machine-id` and its MAC addresses, if it has any, stays an owner: its `git stash` moves the original off its branch, and removes that work from clones
- Advice: Give the clone a new machine ID before it runs cdg
- Scripts: `cloned_machine_stays_owner`
- Finder: the model that fixed the wider bug; a model that listed the known issues reproduced it
- Symptom: `git stash -u` in the copy moved the original off `main`, and deleted a file in a clone. The scenario mounts the copied disk at the same path in another mount namespace; it does not boot a second machine.
- Cause: The path, the inode numbers and the machine ID are unchanged, so `Location::is_snapshot_of` sees only what a restart also changes. The fix of [the wider bug](disk_snapshot_stays_owner.md) left this trigger.
- Fix: Partial. The checkpoint also has the permanent addresses of the network adapters, and a restart that replaces all of them makes a guest. Cost: so does a virtual machine other than WSL that gets new ones at each start. A clone that keeps them, or a container, which has none, has exactly the state of its original after a restart, so no local rule can tell them apart. Only a host that grants ownership could, and git's changes are recorded offline. Downloaded edits with the directory's own source name were rejected as evidence, because an ordinary copy sends those to its original.
- Test: `tests/scenarios/disks/cloned_machine_stays_owner.py`, which passes with `new_adapter` and is otherwise an expected failure
