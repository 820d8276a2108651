# A return to a staged value is not shared
- Status: fixed
- Scripts: `return_to_staged_value_detaches_guest`
- Finder: a model that checked the fixes of checkouts
- Symptom: A guest undoes a teammate's change of a line that it had staged, saves by a rename and runs `git status`. It leaves its branch. No release has this bug.
- Cause: [A fix](restore_and_commit_delete_owner_edit.md) compares a save with git's index. This is a regression.
- Fix: `git restore -p` reads `info/attributes` before it writes, and [a save that precedes the first such read](sed_edit_before_tests_detaches_guest.md) is an edit. [An earlier read](save_between_git_commands_detaches_guest.md) leaves the old result.
- Test: the scenario of the same name
