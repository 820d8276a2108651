# A copied checkout doubles a pending function
- Status: open
- Scripts: `copy_duplicates_pending_function`
- Finder: a model that checked the fixes of copies
- Symptom: A checkout was copied with an unrecorded function whose inner lines equal those of the previous one, and the original appended a line. The function then existed twice. With `stash` or `blank`, only a blank line is doubled.
- Cause: Presumably the two diffs align the repeated lines differently, so `record/duplicates/insertions.rs` sees two positions. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/worktree/copy_duplicates_pending_function.py`, an expected failure
