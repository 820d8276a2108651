# A remote edit of the content changes the file's group and execute bits
- Status: open
- Scripts: `remote_edit_changes_permissions`
- Finder: a model that tested git and operating system settings
- Symptom: A remote edit of the content changes the file's group and execute bits.
- Cause: Execute bits are derived from read bits, and only the mode is copied to the new file. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/environment/remote_edit_changes_permissions.py`, an expected failure
