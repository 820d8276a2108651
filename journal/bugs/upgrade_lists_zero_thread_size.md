# Threads of 0.1 are listed with 0 bytes
- Status: fixed
- Scripts: `upgrade_lists_zero_thread_size`
- Finder: a model that tested upgrades
- Symptom: `cdg threads` showed 0 B, and the creation as the last activity, for each migrated thread.
- Cause: The migration never rewrote the catalog record.
- Fix: Each step records the size and the time of the latest delta. A thread that 0.2 or 0.3 migrated gets its size when it is next opened, and its last activity with its next upload.
- Test: `crates/cdg-host/tests/protocol/migration.rs::migration_waits_for_disk_space_and_records_the_size`
