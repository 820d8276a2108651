# An export keeps both names of a file that the thread created
- Status: open
- Kind: wrong answers
- Known issue: If the thread and the branch of `cdg export git` rename differently a file that was created and committed during the thread, the commit has both names, with no conflict
- Advice: Remove one of the files
- Scripts: `export_keeps_both_renames_of_committed_file`
- Finder: a model that checked fixes
- Symptom: If the thread and the branch of `cdg export git` rename differently a file that was created and committed during the thread, the commit has both names, with no conflict.
- Cause: By reading, the fix for `export_keeps_both_renames` compares only the files of the export's base.
- Fix: None attempted.
- Test: the scenario `export_keeps_both_renames_of_committed_file`, an expected failure
