# Another worktree's damaged store blocks `cdg enable`
- Status: fixed
- Scripts: `enable_fails_on_damaged_other_store`
- Finder: a model that checked the fixes of checkouts
- Symptom: `cdg enable` and `cdg init` failed in a healthy checkout. No release has this bug.
- Cause: [An earlier fix](enable_turns_rename_into_removal.md) opened every store.
- Fix: If a store does not open, all new files of its directory are excluded.
- Test: the scenario `enable_fails_on_damaged_other_store`
- Scenario: keep
