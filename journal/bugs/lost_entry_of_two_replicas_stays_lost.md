# A lost archived entry that no single replica has whole is not restored
- Status: open
- Kind: data loss
- Known issue: The bucket loses an object that no backup has, and no single replica has all deltas of one of its log entries. Several replicas cannot restore it together, and the thread stays unreadable on the cluster
- Advice: Keep backups, and keep the stores of those replicas
- Scripts: `lost_entry_of_two_replicas_stays_lost`
- Finder: the model that added [refills](../archive-verification.md#refills), by reading; another reproduced it
- Trigger: After a restore, one replica uploads two writers' messages as one entry. The entry is archived, the object is lost, and that replica is gone. Each writer still has its own message.
- Symptom: The syncs of both writers and of a new replica fail with "object storage is unavailable".
- Expected: The two halves restore the entry.
- Cause: `Refill::write_entry` (crates/cdg-host/src/archive/refill.rs) accepts only all deltas of an entry at once, because its digest covers them together.
- Fix: None yet.
- Test: the scenario, an expected failure
