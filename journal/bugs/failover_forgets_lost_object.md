# After a failover, a lost object neither blocks a deletion nor is refilled
- Status: fixed
- Kind: data loss
- Scripts: `failover_forgets_lost_object`
- Finder: a model that tested the storage fixes
- Symptom: The host has reported the object as missing, and is killed. An unforced deletion succeeds, and the next `cdg sync` deletes the last copy. Or the sync that the guide advises exits 0 and restores nothing, so the operator goes on to the row with `--force`. That contradicts docs/guides/object-storage.md.
- Earlier release: 0.4.0 has neither the check nor the refill, and fails the script's setup.
- Cause: `ShardHost::lost_objects` is in memory, and ends with the leadership. `run_passes` takes no inventory when the node gains a shard, so the list stays empty until a read fails or the next pass, up to 7 hours by default. `check_lost_objects` takes an unknown list for an empty one.
- Fix: A node takes an inventory for each new leadership. A deletion in the seconds before that inventory ends is still not checked.
- Test: the scenario
