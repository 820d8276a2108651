# A restore undoes `cdg redact --allow`
- Status: fixed
- Scripts: `restore_revives_allowed_fingerprint`
- Finder: a model that tested the operator's tools
- Symptom: A restore undoes a later `cdg redact --allow`, and the cluster then erases that text in returning edits.
- Cause: The backup holds the active fingerprint, and no replica held its removal.
- Fix: Each fingerprint has a removal ID, which `--allow` records as an erased blob. Every store reads those IDs with the project's blob redactions, and sends them to all shards of a restored cluster before its deltas. A redaction after `--allow`, a restore or a rotation of the cluster secret gets a new ID, and a renewal keeps the earlier ones for its removal. A record of 0.3 has no ID, so one is derived from its key. A model that checked the first version found that it missed those two cases, and that a shard which had missed a removal chose the same ID again, so that a restore ended the later redaction. A recorded ID therefore also names the latest expiry time that it removes; in such a shard that relies on the nodes' clocks. As with any write after the backup, a removal is lost until a writer that has synced since returns, and a second redaction after it is lost. Dropping all fingerprints in a restore was rejected, because returning secrets would stay. The first version also made `sync(until=files)` of a store without blobs wait for that read, whose answer can follow a whole transcript; the browser test "files show before transcripts" found it. Cost: a store without blobs makes one more read in each sync, a store with such IDs does not upload before its session opens, and a fingerprint has 32 more bytes, which 0.3 ignores.
- Test: `crates/cdg-host/tests/protocol/erasure.rs::a_removal_covers_the_earlier_records_of_its_fingerprint`, `a_returned_removal_does_not_end_a_later_fingerprint_of_a_shard_that_missed_it`; `crates/cdg/tests/cluster/backup.rs::a_replica_returns_the_removal_of_a_fingerprint_that_the_backup_holds`
