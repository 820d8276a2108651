# A guest's reset and edit overwrite the owner's line
- Status: fixed
- Scripts: `reset_and_edit_overwrite_owner_line`
- Finder: a model that checked the fixes of checkouts
- Symptom: A call that discarded a commit by `git reset --soft` and `git stash`, and then edited that line, changed the owner's file. No release has this bug.
- Cause: [An earlier fix](soft_reset_and_edit_detach_guest.md) took the reset for one that writes no file, whatever else the call ran.
- Fix: That rule does not apply beside a git command that overwrites files.
- Test: the scenario `reset_and_edit_overwrite_owner_line`
- Scenario: keep
