# After a forced recovery from an old disk, a thread is unreadable for good, although a replica has all of it
- Status: open
- Kind: data loss
- Known issue: After a forced recovery from an old disk, a thread is unreadable for good, although a replica has all of it
- Scripts: `old_disk_names_deleted_object`
- Finder: a model that tested the operator's tools
- Trigger: A rare combination. A redaction replaces an archived object, the deletion delay passes, and the cluster is recovered from a disk older than that.
- Symptom: The cluster is healthy, but the replica's sync and every clone fail with "object ... was not found".
- Expected: The replica uploads what the cluster lacks, as after any forced recovery.
- Cause: crates/cdg-host/src/archive/reads.rs:89 is the only source of an archived chunk, and no upload replaces a missing object. Read.
- Elsewhere: Any lost object. It also fails every backup, and stops archiving, until the thread is deleted (documented).
- Fix: None yet.
- Test: the scenario, an expected failure
