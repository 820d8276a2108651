# `cdg switch` with an open file puts the old branch's whole file on the new branch
- Status: open
- Scripts: `switch_carries_open_file`
- Finder: a model that tested the documented limits
- Symptom: `cdg switch` with an open file puts the old branch's whole file on the new branch.
- Cause: The file's base is not on the new branch, so its next edit creates a second file. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/general/switch_carries_open_file.py`, an expected failure
