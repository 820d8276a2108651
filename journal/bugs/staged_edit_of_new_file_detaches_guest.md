# A guest's staged edit of a teammate's new file is not shared
- Status: open
- Scripts: `staged_edit_of_new_file_detaches_guest`
- Finder: a model that checked fixes
- Symptom: If a guest edits a teammate's new file and runs `git add` before a scan, the edit does not reach the teammate.
- Cause: A regression, not diagnosed.
- Fix: none attempted.
- Test: `tests/scenarios/worktree/staged_edit_of_new_file_detaches_guest.py`, an expected failure
