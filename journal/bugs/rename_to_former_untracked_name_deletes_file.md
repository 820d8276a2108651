# A rename to a formerly untracked name deletes the file elsewhere
- Status: open
- Scripts: `rename_to_former_untracked_name_deletes_file`
- Finder: a model that tested checkouts
- Symptom: A rename to a formerly untracked name deletes the file elsewhere.
- Cause: The exclusion of an older untracked file is by path and outlives the file, so only the removal half of the rename is recorded. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/worktree/rename_to_former_untracked_name_deletes_file.py`, an expected failure
