# Restoring a file's old path removes its new path, with later work
- Status: open
- Scripts: `restore_removes_unnamed_path`
- Finder: a model that tested checkouts
- Symptom: Restoring a file's old path removes its new path, with later work.
- Cause: A change is selected if either of its paths is named, and both halves of the rename are then applied. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/worktree/restore_removes_unnamed_path.py`, an expected failure
