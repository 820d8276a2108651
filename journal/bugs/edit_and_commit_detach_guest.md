# A guest's edit and commit move it off its branch
- Status: fixed
- Scripts: `edit_and_commit_detach_guest`
- Finder: a model that checked fixes
- Symptom: If a guest edits a teammate's new or moved file and commits before a scan, it leaves its branch with that edit, if `git reset --soft` follows or an older commit has that path.
- Cause: That of [a staged edit](staged_edit_of_new_file_detaches_guest.md).
- Fix: The same.
- Test: the scenario `edit_and_commit_detach_guest`
- Scenario: keep
