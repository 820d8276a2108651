# A redaction writes all files outside a sparse checkout
- Status: fixed
- Scripts: `redaction_fills_sparse_checkout`
- Finder: a model that tested secrets
- Symptom: The next sync created every excluded file.
- Cause: A new redaction made every file of the thread outdated.
- Fix: It concerns only the files that are indexed or on disk.
- Test: `unrelated_files::a_redaction_fills_no_sparse_checkout_and_drops_no_late_write`
