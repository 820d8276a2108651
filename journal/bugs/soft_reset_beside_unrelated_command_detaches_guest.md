# A soft reset beside another git command detaches a guest
- Status: fixed
- Scripts: `soft_reset_beside_unrelated_command_detaches_guest`
- Finder: a model that checked the fixes of checkouts
- Symptom: If one call runs `git reset --soft`, an edit, and an unrelated `git stash`, `checkout` or `restore`, a guest leaves its branch with that edit.
- Cause: `has_overwriting_command` ignored paths, short options and the subcommands of `git stash`. So did the test for a discarding command.
- Fix: Both read them. A pathspec with a wildcard, an expansion or `..` matches every path, to prevent [a loss](reset_and_edit_overwrite_owner_line.md).
- Test: the scenario `soft_reset_beside_unrelated_command_detaches_guest`
- Scenario: keep
