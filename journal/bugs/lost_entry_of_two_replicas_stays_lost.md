# A lost archived entry that no single replica has whole is not restored
- Status: fixed
- Kind: data loss
- Scripts: `lost_entry_of_two_replicas_stays_lost`
- Finder: the model that added [refills](../archive-verification.md#refills), by reading; another reproduced it
- Trigger: After a restore, one replica uploads two writers' messages as one entry. The entry is archived, the object is lost, and that replica is gone. Each writer still has its own message.
- Symptom: The syncs of both writers and of a new replica fail with "object storage is unavailable".
- Expected: The two halves restore the entry.
- Cause: `Refill::write_entry` (crates/cdg-host/src/archive/refill.rs) accepts only all deltas of an entry at once, because its digest covers them together.
- Fix: The leader keeps offered parts in memory, up to 128 MiB, and writes the entry once they cover it and match its digest. Without a matching digest only the parts of uploaders and administrators count, and each names its own restorer. After a failover the replicas must sync again, which offers their parts again.
- Rejected: Dividing the entry, as for a missing transcript. No digest covers a part, and the remainder would need a new format for a slice of an archived chunk.
- Test: the scenario, and `parts_refill_an_entry_only_with_its_digest_or_from_trusted_users`
