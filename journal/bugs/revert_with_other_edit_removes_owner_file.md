# A guest's revert that is committed with an edit removes the owner's file
- Status: open
- Scripts: `revert_with_other_edit_removes_owner_file`
- Finder: a model that checked fixes
- Symptom: If a guest's `git revert -n` removes a file outside an agent's call, and is committed with another edit before a scan, the owner loses the file too; the history keeps it.
- Cause: `list_replayed_removals` in `git/replays.rs` does not count a commit that also has edits as a revert.
- Fix: none attempted.
- Test: `tests/scenarios/worktree/revert_with_other_edit_removes_owner_file.py`, an expected failure
