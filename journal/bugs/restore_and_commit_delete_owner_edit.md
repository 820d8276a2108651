# A guest's restore and commit undo the owner's edit
- Status: open
- Scripts: `restore_and_commit_delete_owner_edit`
- Finder: a model that checked the fixes of checkouts
- Symptom: If a guest's agent runs `git restore` and `git commit` in one call, on a teammate's new file that it had staged, the teammate's later edit is undone in every checkout; the history keeps it.
- Cause: By the code, `add_discards` compares a file that no commit has with git's index only if no call is known.
- Fix: Partial: a person's commands are recognized. Nothing was attempted for a call.
- Test: the scenario `restore_and_commit_delete_owner_edit`, an expected failure
