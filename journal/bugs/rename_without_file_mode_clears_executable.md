# With `core.fileMode=false`, a rename removes the executable bit for everyone
- Status: open
- Scripts: `rename_without_file_mode_clears_executable`
- Finder: a model that tested git and operating system settings
- Symptom: With `core.fileMode=false`, a rename removes the executable bit for everyone.
- Cause: The mode comes from the previous entry at the same path, and git's index is not consulted. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/environment/rename_without_file_mode_clears_executable.py`, an expected failure
