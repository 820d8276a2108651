# After a failover, a damaged object neither blocks a deletion nor is refilled
- Status: fixed
- Kind: data loss
- Scripts: `failover_forgets_damaged_object`
- Finder: a model that tested the last fixes of storage, restores, rotation and sign-on
- Symptom: The host has reported an object with one changed bit, and is killed. Ten seconds later an unforced deletion succeeds, and the next `cdg sync` deletes the last copy. Or the sync that the guide advises exits 0 and restores nothing. That contradicts docs/guides/object-storage.md and O5.
- Cause: `InventoryState::damaged_objects` is in the memory of one node. The inventory that fd8ff36a takes for each new leadership compares only names and sizes.
- Fix: The leader gives a damaged object a garbage mark that never expires, before it reports the object. Each inventory verifies the marked objects, and deletes the mark of one that is whole or has no pointer. An unforced deletion reads the marks itself, so it does not wait for an inventory. The record's layout is unchanged, and a leader of 0.4 deletes it like any mark of an object with a pointer.
- Rejected: Reading every object at each failover or deletion, which costs the whole bucket, or makes a deletion depend on it.
- Test: the scenario, and `a_damage_mark_stays_until_its_object_has_no_pointer`
