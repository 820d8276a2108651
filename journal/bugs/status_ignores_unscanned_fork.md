# Status omits a fork's unscanned edit
- Status: fixed
- Scripts: `status_ignores_unscanned_fork`
- Finder: a model that followed up leads
- Symptom: It said "all acknowledged" although `cdg sync` had an edit to upload.
- Cause: It scanned only its own directory.
- Fix: It records the other directories as `cdg sync` does. Cost: one scan for each.
- Test: `repository::status_counts_the_unscanned_edit_of_a_fork`
