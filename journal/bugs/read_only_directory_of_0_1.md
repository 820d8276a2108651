# A read-only working directory of 0.1 could not be read
- Status: open
- Scripts: `read_only_directory_of_0_1`
- Finder: a model that tested the documented limits
- Symptom: `cdg show` failed to open `setup.lock`.
- Cause: Every load migrated first.
- Fix: On a read-only file system, the store is read in place, so `cdg show` and `cdg log` work. `cdg status` still fails there, because `record.lock` does not exist.
- Test: `crates/cdg/tests/worktree/upgrades.rs::a_read_only_directory_of_format_1_is_read_in_place`
- Scenario: keep
