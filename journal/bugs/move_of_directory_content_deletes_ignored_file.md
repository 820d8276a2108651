# Moving a directory's content removes a tracked file that a rule matches
- Status: fixed
- Scripts: `move_of_directory_content_deletes_ignored_file`
- Finder: a model that checked fixes
- Symptom: A guest's `mv lib/* pkg` removed the owner's `lib/rates.csv`.
- Cause: A regression of the fix for `moved_ignored_file_variants`, which required the old directory to be gone.
- Fix: An ignored file follows if an unignored one moved between the same directories, or if its directory is gone and the new one has no recorded file.
- Test: the scenario `move_of_directory_content_deletes_ignored_file`
