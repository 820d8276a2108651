# A filtered file is uploaded after a rename and an edit
- Status: fixed
- Scripts: `renamed_filtered_file_is_uploaded`
- Finder: a model that checked the fixes of checkouts
- Symptom: A filtered file that `mv` renames out of its filter's pattern, and that is edited before the next scan, is recorded in clear text.
- Cause: The file index keeps neither the inode nor the clear text of the old file.
- Fix: The file is followed by [a sample of its text](move_then_save_uploads_untracked_file.md).
- Test: the scenario `renamed_filtered_file_is_uploaded`
- Scenario: keep
