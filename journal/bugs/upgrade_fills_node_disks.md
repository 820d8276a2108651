# The upgrade from 0.1 fills every node's disk
- Status: fixed
- Scripts: `upgrade_fills_node_disks`
- Finder: a model that tested upgrades
- Symptom: With disks 60% full, the upgrade left no free byte. Reads, deletions and revocations failed.
- Cause: The migration copied every log and blob at once. It deleted the old values by single keys, which only a compaction frees, and low space postpones compactions.
- Fix: A step deletes its input as a range, which frees the space at once, unless it is under 64 KiB and a second copy of all data fits. Steps run from a queue, at most four at once. Below twice the reserve, the migration waits for the erasures after each 4 MiB; at the reserve, it migrates only the logs that clients open. Those erasures were first paced at 64 MiB/s, so 180 MiB of blobs stayed unreadable for 36 to 54 s and the scenario failed intermittently. Unpaced, they take 25 to 27 s (12 concurrent runs each; other load was not controlled). Below twice the reserve, log syncs can therefore wait behind an erasure; that is not measured. Cost: the migration is slower and rewrites segments. Blobs are still not migrated while a majority is at its reserve.
- Test: `crates/cdg-host/tests/protocol/migration.rs::migration_waits_for_disk_space_and_records_the_size`, `crates/cdg-storage/src/storage.rs::erasures_are_unpaced_below_twice_the_reserve`
- Scenario: keep
