# A sync records a half-removed fork
- Status: fixed
- Scripts: `sync_records_half_removed_fork`
- Finder: a model that checked the fixes of checkouts
- Symptom: A scan from the parent during the removal of a fork records the removals. `cdg sync` makes that scan, and a merge of the fork then deletes the parent's files.
- Cause: Only the watcher waited for the removing program.
- Fix: A sync, merge or redaction that finds removals in another directory (`Worktree::open_other`) records it only 1 s after the last one, and when no process may be removing it. After 6 s a sync warns and skips that directory, and a merge fails. Two first attempts failed: the directory's time alone never settled beside a program that creates ignored files, and skipping the check for as many creations as removals let a new file hide one. Cost: that wait. A program that keeps no directory open, and spends over 1 s in ignored files, is not recognized.
- Test: the scenario of the same name
- Scenario: keep
