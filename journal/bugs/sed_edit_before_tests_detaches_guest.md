# An agent's `sed -i` before another program counts as git's change
- Status: open
- Scripts: `sed_edit_before_tests_detaches_guest`
- Finder: a model that checked the fixes of checkouts
- Symptom: A call returns a file to content that git has with `sed -i`, and then runs tests and `git status`. A guest leaves its branch, and a merge omits the change.
- Cause: `has_final_replacement` accepts only brief reading commands after `sed -i`. It also takes the `1` of `2>&1` for a program.
- Fix: One attempt was narrowed. Accepting any program [deleted the owner's work](restore_during_sed_call_deletes_owner_work.md) if that program ran `git restore`.
- Test: the scenario of the same name, an expected failure
