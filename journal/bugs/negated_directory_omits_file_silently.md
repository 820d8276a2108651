# A file in a directory under a new `!` rule is omitted silently
- Status: fixed
- Scripts: `negated_directory_omits_file_silently`
- Finder: a model that checked fixes
- Symptom: If the directory had a tracked file, `cdg status` did not name its new files.
- Cause: Only a negation of the path itself was reported.
- Fix: A negation of its directory is reported too.
- Test: the scenario `negated_directory_omits_file_silently`
