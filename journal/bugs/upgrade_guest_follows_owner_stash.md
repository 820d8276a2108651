# After the upgrade from 0.1, the owner's stash removed a guest's edits
- Status: fixed
- Scripts: `upgrade_guest_follows_owner_stash`
- Finder: a model that tested the operator's tools
- Symptom: The guest's disk followed the stash.
- Cause: `has_edits` was false after the migration.
- Fix: Format 1 does not record it, so every migrated directory counts as edited. One without edits thus also stays behind, until `cdg switch`.
- Test: `crates/cdg/tests/worktree/upgrades.rs::a_guest_of_format_1_keeps_its_edit_after_a_stash_of_the_owner`
- Scenario: keep
