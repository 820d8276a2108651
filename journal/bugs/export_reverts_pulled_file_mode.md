# After a pull, an export removes a teammate's executable bit or turns a symlink into a file
- Status: open
- Scripts: `export_reverts_pulled_file_mode`
- Finder: a model that tested git and operating system settings
- Symptom: With `core.fileMode` or `core.symlinks` off, an export after a pull removes a teammate's executable bit, or turns a symlink into a file.
- Cause: A new path is recorded as a regular file, although git's index has its mode. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/environment/export_reverts_pulled_file_mode.py`, an expected failure
