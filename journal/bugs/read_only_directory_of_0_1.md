# A read-only working directory of 0.1 could not be read
- Status: fixed
- Scripts: `read_only_directory_of_0_1`
- Finder: a model that tested the documented limits
- Symptom: `cdg show` failed to open `setup.lock`.
- Cause: Every load migrated first.
- Fix: On a read-only file system, the store is read in place. A lock whose file does not exist there has no holder, so a temporary file takes its place.
- Test: `crates/cdg/tests/worktree/upgrades.rs::a_read_only_directory_of_format_1_is_read_in_place`
- Scenario: keep
