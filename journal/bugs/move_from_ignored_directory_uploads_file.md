# A file that is moved out of an ignored directory is uploaded
- Status: open
- Kind: security
- Known issue: A file that is moved out of an ignored directory is uploaded if, before the next scan, it or that directory changes again, or a recorded file is removed
- Advice: Ignore private files by name instead
- Scripts: `move_from_ignored_directory_uploads_file`
- Finder: a model that checked the fixes
- Symptom: A file that is moved out of an ignored directory is uploaded, although one that a rule ignored by name is not.
- Cause: `follow_excluded_entries` knew only the entry of the ignored directory, and not the files in it.
- Fix: Partial. A rename gives the file and its old directory one change time. A new entry stays private if an ignored directory has its change time, and it was last written 2 s or more before. No such evidence remains if the file or that directory changes again before the scan. A scan that also finds a recorded file removed does not apply the rule, since holding back half of a move would delete the file elsewhere.
- Test: the scenario `move_from_ignored_directory_uploads_file`, whose case `edited` is an expected failure
- Scenario: keep
