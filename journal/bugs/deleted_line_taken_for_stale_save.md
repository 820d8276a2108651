# Deleting a teammate's line together with another edit counts as a stale save
- Status: fixed
- Scripts: `deleted_line_taken_for_stale_save`
- Finder: a model that fixed stale saves
- Symptom: A save that deletes a teammate's new line and has another edit gets that line back, with a warning, if it is the first save since the line arrived, or also undoes the edits since.
- Cause: The save lacks the line and has an edit of its own, which is the evidence for a stale save.
- Fix: This history has a twin with equal evidence and the opposite intention. Both are held: accepting gives the result of the edit, and dropping that of the stale save ([holds](../holds.md)).
- Test: `tests/scenarios/worktree/deleted_line_taken_for_stale_save.py`
