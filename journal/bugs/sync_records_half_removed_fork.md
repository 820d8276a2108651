# A sync records a half-removed fork
- Status: open
- Scripts: `sync_records_half_removed_fork`
- Finder: a model that checked the fixes of checkouts
- Symptom: A scan from the parent during the removal of a fork records the removals. `cdg sync` makes that scan, and a merge of the fork then deletes the parent's files.
- Cause: Only the watcher waits for the removing program.
- Fix: none yet.
- Test: the scenario `sync_records_half_removed_fork`, an expected failure
