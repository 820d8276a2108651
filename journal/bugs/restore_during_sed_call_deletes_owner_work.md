# A restore during a call with `sed -i` deleted the owner's work
- Status: fixed
- Scripts: `restore_during_sed_call_deletes_owner_work`
- Finder: a model that checked the fixes of checkouts
- Symptom: A guest's script or user ran `git restore` after the call's `sed -i`, and the owner lost uncommitted lines. No release has this bug.
- Cause: [An earlier fix](merge_drops_sed_edit_before_git_status.md) took `sed -i` for the last writer, whatever followed it.
- Fix: Only brief reading commands may follow it, and git must have the resulting content.
- Test: the scenario of the same name
- Scenario: keep
