# The upgrade from 0.1 fills every node's disk
- Status: fixed
- Scripts: `upgrade_fills_node_disks`
- Finder: a model that tested upgrades
- Symptom: With disks 60% full, the upgrade left no free byte. Reads, deletions and revocations failed.
- Cause: The migration copied every log and blob at once. It deleted the old values by single keys, which only a compaction frees, and low space postpones compactions.
- Fix: A step deletes its input as a range, which frees the space at once, unless it is under 64 KiB and a second copy of all data fits. Steps run from a queue, at most four at once. Below twice the reserve, the migration waits for the erasures after each 4 MiB; at the reserve, it migrates only the logs that clients open. Cost: the migration is slower and rewrites segments. Blobs are still not migrated while a majority is at its reserve.
- Test: `crates/cdg-protocol/tests/protocol/migration.rs::migration_waits_for_disk_space_and_records_the_size`
- Scenario: keep
