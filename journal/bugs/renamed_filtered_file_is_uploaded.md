# A filtered file is uploaded after a rename and an edit
- Status: open
- Scripts: `renamed_filtered_file_is_uploaded`
- Finder: a model that checked the fixes of checkouts
- Symptom: A filtered file that `mv` renames out of its filter's pattern, and that is edited before the next scan, is recorded in clear text.
- Cause: The file index keeps neither the inode nor the clear text of the old file.
- Fix: [A fix](filtered_file_is_uploaded_after_move_and_edit.md) follows a file by its name and its object in git's index, which a plain rename changes or lacks.
- Test: the scenario of the same name, an expected failure
