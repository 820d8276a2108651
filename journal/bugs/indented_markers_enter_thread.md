# Reindented conflict markers enter the thread
- Status: open
- Scripts: `indented_markers_enter_thread`
- Finder: a model that tested checkouts
- Symptom: Reindented conflict markers enter the thread.
- Cause: A marker is recognized only in column 1. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/worktree/indented_markers_enter_thread.py`, an expected failure
