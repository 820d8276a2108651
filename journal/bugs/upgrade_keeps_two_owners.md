# A thread name that 0.1 never synced was not checked after the upgrade
- Status: fixed
- Scripts: `upgrade_keeps_two_owners`
- Finder: a model that tested the documented limits
- Symptom: Two unrelated threads became one, or a second checkout stayed an owner.
- Cause: The migration registered every name as claimed.
- Fix: A migrated thread without an acknowledged delta claims its name at its first sync.
- Test: `crates/cdg/tests/worktree/upgrades.rs::a_thread_that_never_synced_takes_a_free_name`
- Scenario: keep
