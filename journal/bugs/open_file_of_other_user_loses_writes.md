# Writes to an open file that another user owns are lost after a remote change
- Status: open
- Scripts: `open_file_of_other_user_loses_writes`
- Finder: a model that tested git and operating system settings
- Symptom: Writes to an open file that another user owns are lost after a remote change.
- Cause: The lease that detects an open file fails with `EACCES` for another owner, and only `EAGAIN` counts as open. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/environment/open_file_of_other_user_loses_writes.py`, an expected failure
