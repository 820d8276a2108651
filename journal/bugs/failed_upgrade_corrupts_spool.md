# A failed write during the upgrade from 0.1 corrupted the capture database
- Status: fixed
- Scripts: `failed_upgrade_corrupts_spool`
- Finder: a model that tested checkouts
- Symptom: Commands reported a damaged database after the fault had ended.
- Cause: Closing the connection after the failure checkpointed the log without the page checksums of format 1.
- Fix: The checkpoint on close is off until the migration has committed. A database that 0.3 has damaged is not repaired.
- Test: `crates/cdg/tests/worktree/upgrades.rs::a_failed_migration_of_the_capture_database_can_be_repeated`
- Scenario: keep
