# Below conflict markers, blame answers for another line
- Status: open
- Scripts: `blame_of_marked_file_names_other_line`
- Finder: a model that tested checkouts
- Symptom: Below conflict markers, blame answers for another line.
- Cause: The line number on disk is applied to the text without markers. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/worktree/blame_of_marked_file_names_other_line.py`, an expected failure
