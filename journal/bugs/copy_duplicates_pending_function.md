# A copied checkout doubles a pending function
- Status: fixed
- Scripts: `copy_duplicates_pending_function`
- Finder: a model that checked the fixes of copies
- Symptom: A checkout was copied with an unrecorded function whose inner lines equal those of the previous one, and the original appended a line. The function then existed twice. With `stash` or `blank`, only a blank line is doubled.
- Cause: One diff slid the insertion up over equal lines, so the two copies had different positions and rotated lines. The comparison of two copies could also pair the last blank line with a later one, and then ignored it.
- Fix: Insertions of the two sides have one position if the first starts with all lines between them, and are compared after that rotation. A text that starts with the other is paired line by line.
- Test: `tests/scenarios/worktree/copy_duplicates_pending_function.py`
- Scenario: keep
