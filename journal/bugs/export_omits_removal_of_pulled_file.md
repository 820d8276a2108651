# An export omits the removal of a pulled file
- Status: open
- Scripts: `export_omits_removal_of_pulled_file`
- Finder: a model that tested the clients and checkouts
- Symptom: `cdg export git` omits the removal or rename of a file that was pulled during the thread.
- Cause: The export lists only the paths that differ between the import and the version, and this path is in neither. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/worktree/export_omits_removal_of_pulled_file.py`, an expected failure
