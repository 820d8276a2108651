# A random workflow carries another checkout's git change
- Status: fixed
- Scripts: none
- Finder: a model that ran new workflow seeds
- Symptom: In seed 1700252, a copy that had edited a file received an upstream line, after the original took that file from `origin/main` and renamed it. The seed fails at 7e03cc13 too.
- Cause: The file was also committed before a scan. Newly committed content counts as git's if another branch has it, but `find_moved_file` lacked that exception.
- Fix: Both use `list_unmerged_objects`. [Labels and holds](../git-labels.md) have since replaced this fix.
- Test: `git_discards::a_blob_of_another_commit_is_labelled`
