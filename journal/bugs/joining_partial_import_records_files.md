# Joining a thread that started in a sparse partial clone records the rest of the repository as the guest's edits
- Status: open
- Scripts: `joining_partial_import_records_files`
- Finder: a model that tested git and operating system settings
- Symptom: Joining a thread that started in a sparse partial clone records the rest of the repository as the guest's edits.
- Cause: The import omits missing blobs, but `join_at_commit` assumes that it equals the commit. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/environment/joining_partial_import_records_files.py`, an expected failure
