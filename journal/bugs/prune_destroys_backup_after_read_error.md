# One read error during pruning destroyed every generation of a backup
- Status: fixed
- Scripts: `prune_destroys_backup_after_read_error`
- Finder: a model that tested operations
- Symptom: After one transient read error, `cdg backup` exited 0 and no kept generation could be restored.
- Cause: `detach_page` discarded its read error, and pruning then deleted the base of that page.
- Fix: Pruning first rewrites every page that needs it, and any error ends the run before a deletion. Only a directory listing shows that a page is absent. Manifests have a checksum, which 0.3 ignores. Cost: a damaged page of an old generation can stop pruning until that generation expires, and each run syncs the 256 page directories.
- Test: `crates/cdg/tests/cluster/backup_faults.rs::base_of_a_temporarily_unreadable_page_is_not_pruned`, `manifest_without_a_shard_is_refused`
