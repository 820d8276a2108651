# After the upgrade from 0.1 with low disk space, no checkout can be cloned
- Status: open
- Scripts: `upgrade_with_low_disk_blocks_reads`
- Finder: a model that tested the operator's tools
- Symptom: If nodes of 0.1 are upgraded with less free space than the disk reserve, their blobs are never migrated, and `cdg clone` times out.
- Cause: By the code, the migration's writes count as uploads, so `check_bulk_capacity` refuses them, and reads wait for the migration.
- Fix: none yet; it was not attempted.
- Test: the scenario `upgrade_with_low_disk_blocks_reads`, an expected failure
