# The upgrade from 0.2 discarded the record of replaced versions
- Status: fixed
- Scripts: `upgrade_forgets_stale_bases`
- Finder: a model that tested the operator's tools
- Symptom: The next stale save deleted a teammate's change.
- Cause: The fields `older_bases` and `bulk_checkouts` were dropped without a conversion.
- Fix: They move to the capture database. Release 0.1 kept no such record.
- Test: `crates/cdg/tests/worktree/upgrades.rs::a_stale_save_is_held_in_a_directory_of_format_2`
- Scenario: keep
