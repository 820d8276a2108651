# A guest's restore and commit undo the owner's edit
- Status: fixed
- Scripts: `restore_and_commit_delete_owner_edit`
- Finder: a model that checked the fixes of checkouts
- Symptom: If a guest's agent runs `git restore` and `git commit` in one call, on a teammate's new file that it had staged, the teammate's later edit is undone in every checkout; the history keeps it.
- Cause: `add_discards` compared a file with git's index only if no call was known and no commit had the file. So a committed file was affected too, if the owner had changed a line that the guest had staged.
- Fix: Every possible discard is compared with both the commit and the index of the last scan.
- Test: the scenario `restore_and_commit_delete_owner_edit`, and `git_discards::a_restore_of_staged_lines_leaves_the_owner_unchanged`
- Scenario: keep
