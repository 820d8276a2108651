# A return to a staged value is not shared
- Status: open
- Scripts: `return_to_staged_value_detaches_guest`
- Finder: a model that checked the fixes of checkouts
- Symptom: A guest undoes a teammate's change of a line that it had staged, saves by a rename and runs `git status`. It leaves its branch. No release has this bug.
- Cause: [A fix](restore_and_commit_delete_owner_edit.md) compares a save with git's index. This is a regression.
- Fix: None. `git restore -p` and `git status` leave the same state, and sharing that deleted the teammate's work, which is worse.
- Test: the scenario of the same name, an expected failure
