# Status omits a fork's unscanned edit
- Status: open
- Scripts: `status_ignores_unscanned_fork`
- Finder: a model that followed up leads
- Symptom: It said "all acknowledged" although `cdg sync` had an edit to upload.
- Cause: It scans only its own directory.
- Fix: One attempt failed and was undone. Recording the other directories, as `cdg sync` does, also recorded a half-removed fork, whose merge then deleted the parent's files. Status must look without recording.
- Test: the scenario of the same name, an expected failure
