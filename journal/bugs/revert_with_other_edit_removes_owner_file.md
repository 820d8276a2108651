# A guest's revert that is committed with an edit removes the owner's file
- Status: fixed
- Scripts: `revert_with_other_edit_removes_owner_file`
- Finder: a model that checked fixes
- Symptom: If a guest's `git revert -n` removes a file outside an agent's call, and is committed with another edit before a scan, the owner loses the file too; the history keeps it.
- Cause: `list_replayed_removals` did not count a commit that also has edits as a revert, because `git rm` with an edit gives the same commit (`committed_removal_detaches_guest`).
- Fix: The gate holds the change, because it undoes a received one without a proof ([holds](../holds.md)).
- Test: `tests/scenarios/worktree/revert_with_other_edit_removes_owner_file.py`
