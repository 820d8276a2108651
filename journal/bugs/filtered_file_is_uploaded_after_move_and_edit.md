# A filtered file was uploaded after a move and an edit
- Status: fixed
- Scripts: `filtered_file_is_uploaded_after_move_and_edit`
- Finder: a model that checked the fixes of checkouts
- Symptom: A file that was moved out of its filter's pattern, and edited before the next scan, was recorded in clear text.
- Cause: Only equal content identified the moved file.
- Fix: So do its name, and its object in git's index. A plain `mv` to another name, with an edit before the next scan, still looks like a new file.
- Test: `private_files::a_file_that_loses_its_filter_is_not_recorded_in_clear_text`
