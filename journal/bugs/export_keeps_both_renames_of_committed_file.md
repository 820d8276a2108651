# An export keeps both names of a file that the thread created
- Status: fixed
- Scripts: `export_keeps_both_renames_of_committed_file`
- Finder: a model that checked fixes
- Symptom: If the thread and the branch of `cdg export git` rename differently a file that was created and committed during the thread, the commit has both names, with no conflict.
- Cause: By reading, the fix for `export_keeps_both_renames` compares only the files of the export's base.
- Fix: Renames are also compared from each recorded commit that the target contains.
- Test: the scenario
