# A file that is moved out of an ignored directory is uploaded
- Status: fixed
- Scripts: `move_from_ignored_directory_uploads_file`
- Finder: a model that checked the fixes
- Symptom: A file that is moved out of an ignored directory is uploaded, although one that a rule ignored by name is not.
- Cause: `follow_excluded_entries` knew only the entry of the ignored directory, and not the files in it.
- Fix: Admission records an unnamed file only if it was born after the previous full scan. A moved file keeps its birth time, so it is listed as not recorded, as is one from outside the checkout.
- Test: the scenario of the same name, and `admission::a_moved_private_file_is_listed_until_it_is_named`
- Scenario: keep
