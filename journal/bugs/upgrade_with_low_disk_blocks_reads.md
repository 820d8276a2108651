# After the upgrade from 0.1 with low disk space, no checkout can be cloned
- Status: open
- Kind: crashes and hangs
- Known issue: After an upgrade from 0.1 with less than half of the disk reserve free, threads cannot be read
- Advice: Enlarge the disk
- Scripts: `upgrade_with_low_disk_blocks_reads`
- Finder: a model that tested the operator's tools
- Symptom: If nodes of 0.1 are upgraded with less free space than the disk reserve, their blobs are never migrated, and `cdg clone` times out.
- Cause: The migration's writes counted as uploads, so `check_bulk_capacity` refused them, and reads wait for the migration.
- Fix: Migrated blobs are admitted like the migrated entries of a thread: one step at a time, each of which erases its input. The leader of a blob's new shard recognizes them by the node token. Still open below half of the reserve: there the migration pauses after 4 MiB, because erasures and checkpoints need that space.
- Test: the scenario `upgrade_with_low_disk_blocks_reads`, whose case `full` is an expected failure
