# After the upgrade from 0.1 with low disk space, no checkout can be cloned
- Status: fixed
- Scripts: `upgrade_with_low_disk_blocks_reads`
- Finder: a model that tested the operator's tools
- Symptom: If nodes of 0.1 are upgraded with less free space than the disk reserve, their blobs are never migrated, and `cdg clone` times out.
- Cause: The migration's writes counted as uploads, so `check_bulk_capacity` refused them, and reads wait for the migration.
- Fix: No read waits for a migration that cannot run. A client reads a blob of format 1 from its project's shard, with the later redactions applied. A thread whose migration has paused on a full disk is migrated in memory and served from there, read-only. Rejected: letting the migration continue below half of the reserve, because an erasure needs the space of a whole segment, and blobs move to other nodes.
- Test: the scenario `upgrade_with_low_disk_blocks_reads`, `crates/cdg-host/tests/protocol/migration.rs::thread_is_read_while_the_disk_is_too_full_for_its_migration`, and `crates/cdg-host/tests/protocol/blobs.rs::format_1_blobs_are_read_with_their_redactions_while_their_migration_waits`
