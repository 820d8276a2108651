# After a failover, a damaged object neither blocks a deletion nor is refilled
- Status: open
- Kind: data loss
- Summary: A new host forgets that an archived object is damaged, if the object has kept its size
- Known issue: After a failover, the advised sync does not restore a damaged object, and `cdg threads delete` needs no `--force` for its thread
- Advice: Download the thread into a new store before the restoring sync or a deletion, so that the current host finds the damage
- Scripts: `failover_forgets_damaged_object`
- Finder: a model that tested the last fixes of storage, restores, rotation and sign-on
- Symptom: The host has reported an object with one changed bit, and is killed. Ten seconds later an unforced deletion succeeds, and the next `cdg sync` deletes the last copy. Or the sync that the guide advises exits 0 and restores nothing. That contradicts docs/guides/object-storage.md and O5.
- Cause: `InventoryState::damaged_objects` is in the memory of one node. The inventory that fd8ff36a takes for each new leadership compares only names and sizes.
- Fix: None yet. Store the damaged objects in their shard.
- Test: the scenario, an expected failure
