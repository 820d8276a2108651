# `git restore --source` and an edit count as a stale save
- Status: fixed
- Scripts: `restore_from_source_and_edit_reach_owner`
- Finder: a model that checked the fixes of checkouts
- Symptom: The discarded line of a teammate returned with a warning, and the edit reached the owner.
- Cause: That command leaves git's index unchanged, exactly as [a stale save by a rename](staged_stale_save_deletes_merged_work.md) does.
- Fix: This history has a twin with equal evidence and the opposite intention. Both are held: accepting gives the result of the edit, and dropping that of the stale save ([holds](../holds.md)).
- Test: `tests/scenarios/worktree/restore_from_source_and_edit_reach_owner.py`
