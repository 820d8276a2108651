# Replacing a merged line counts as a stale save
- Status: fixed
- Scripts: `replaced_line_taken_for_stale_save`
- Finder: a model that checked the fixes of checkouts
- Symptom: Replacing a line that a merge or a teammate has just inserted by an unrelated one keeps both, with a warning.
- Cause: A stale save that inserts its own line at that position has the same bytes.
- Fix: This history has a twin with equal evidence and the opposite intention. Both are held: accepting gives the result of the edit, and dropping that of the stale save ([holds](../holds.md)).
- Test: `tests/scenarios/worktree/replaced_line_taken_for_stale_save.py`
