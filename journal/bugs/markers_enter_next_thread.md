# The next thread records conflict markers
- Status: open
- Scripts: `markers_enter_next_thread`
- Finder: a model that tested checkouts
- Symptom: The next thread records conflict markers that are still on disk.
- Cause: The marked files are in each thread's `capture.sqlite`, and `init_worktree` does not pass them on. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/worktree/markers_enter_next_thread.py`, an expected failure
