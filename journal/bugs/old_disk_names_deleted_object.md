# After a forced recovery from an old disk, a thread is unreadable for good, although a replica has all of it
- Status: fixed
- Kind: data loss
- Scripts: `old_disk_names_deleted_object`
- Finder: a model that tested the operator's tools
- Trigger: A rare combination. A redaction replaces an archived object, the deletion delay passes, and the cluster is recovered from a disk older than that.
- Symptom: The cluster is healthy, but the replica's sync and every clone fail with "object ... was not found".
- Expected: The replica uploads what the cluster lacks, as after any forced recovery.
- Cause: The object was the only source of an archived chunk, and a duplicate upload needed it for the comparison.
- Fix: The host asks writers for the entries of lost objects. See [the last copy](../archive-verification.md).
- Test: the scenario `old_disk_names_deleted_object`; `any_writer_refills_the_joined_entries_of_a_lost_object` and `refill_is_verified_and_redacted`
