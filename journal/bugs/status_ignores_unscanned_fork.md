# Status omits a fork's unscanned edit
- Status: fixed
- Scripts: `status_ignores_unscanned_fork`
- Finder: a model that followed up leads
- Symptom: It said "all acknowledged" although `cdg sync` had an edit to upload.
- Cause: It scanned only its own directory.
- Fix: Status scans the other directories without recording, and lists those with changes as `unrecorded_directories`. Cost: those scans. Recording them, as `cdg sync` does, failed: it also recorded a half-removed fork, whose merge then deleted the parent's files.
- Test: `repository::status_names_a_fork_with_unrecorded_changes_and_records_none`
