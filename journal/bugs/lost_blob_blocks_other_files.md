# One lost blob stops every checkout that lacks it
- Status: open
- Kind: crashes and hangs
- Known issue: If the cluster has lost a blob, as a redacted one after a restore without `--previous-dir`, `cdg clone` writes no file of the thread and `cdg sync` updates none. Both fail with "sync to download it"
- Advice: Restore with `--previous-dir`. Otherwise sync a checkout that has the file, with the administrator's token in its first sync after the restore
- Scripts: `lost_blob_blocks_other_files`
- Finder: a model that tested the documented promises on real processes
- Symptom: The store downloaded all deltas, but an edit of a text file reached neither an existing checkout nor a new clone. Repeating the sync did not help. Nor did an administrator's sync of the store whose copy had been refused; one of another store did.
- Cause: Not traced in the code. The download skips the lost blob, as documented, but the update of the directory fails as a whole.
- Fix: None yet. A file whose blob is lost should be listed, and the others written.
- Test: the scenario, an expected failure
