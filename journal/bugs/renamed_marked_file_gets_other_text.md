# Renaming a file with conflict markers records another file's lines in it
- Status: open
- Scripts: `renamed_marked_file_gets_other_text`
- Finder: a model that tested checkouts
- Symptom: Renaming a file with conflict markers records another file's lines in it.
- Cause: Marker lines are equal in all files, and a path without an entry takes the merged text of the first file whose markers match. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/worktree/renamed_marked_file_gets_other_text.py`, an expected failure
