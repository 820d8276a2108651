# A soft reset beside another git command detaches a guest
- Status: open
- Scripts: `soft_reset_beside_unrelated_command_detaches_guest`
- Finder: a model that checked the fixes of checkouts
- Symptom: If one call runs `git reset --soft`, an edit, and an unrelated `git stash`, `checkout` or `restore`, a guest leaves its branch with that edit.
- Cause: `has_overwriting_command` ignores paths and the subcommands of `git stash`.
- Fix: None was attempted. The rule errs this way to prevent [a loss](reset_and_edit_overwrite_owner_line.md).
- Test: the scenario `soft_reset_beside_unrelated_command_detaches_guest`, an expected failure
