# A checkout copied by a disk snapshot stays an owner: its `git stash` displaces the original and deletes a clone's files
- Status: fixed
- Scripts: `disk_snapshot_stays_owner`
- Finder: a model that tested disk faults
- Symptom: A checkout copied by a disk snapshot stays an owner: its `git stash` displaces the original and deletes a clone's files.
- Cause: A copy was detected only by inode numbers and creation times, which a snapshot preserves.
- Fix: The checkpoint also has the state's path and device, the boot ID and the machine IDs. State that is at another path on another device, or under an unknown machine ID after a restart, becomes a guest. The old path is inspected too, because a snapshot that got the former device number of its original failed the scenario once. Cost: the rule also matches a disk that was only moved there. A machine that is cloned with its `/etc/machine-id` is not recognized. Downloaded edits with the directory's own source name were rejected as evidence, because an ordinary copy sends those to its original. Still open: [`cloned_machine_stays_owner`](cloned_machine_stays_owner.md).
- Test: the scenario of the same name, and `location::tests::only_another_disk_or_machine_is_a_snapshot`
- Scenario: keep
