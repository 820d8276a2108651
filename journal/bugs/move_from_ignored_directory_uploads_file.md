# A file that is moved out of an ignored directory is uploaded
- Status: open
- Scripts: `move_from_ignored_directory_uploads_file`
- Finder: a model that checked the fixes
- Symptom: A file that is moved out of an ignored directory is uploaded, although one that a rule ignored by name is not.
- Cause: By the code, `follow_excluded_entries` knows only the entry of the ignored directory, and not the files in it.
- Fix: none yet; it was not attempted.
- Test: the scenario `move_from_ignored_directory_uploads_file`, an expected failure
