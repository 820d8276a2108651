# A store that opened without its usage lock is pruned with a confirmed save
- Status: fixed
- Kind: data loss
- Scripts: `store_without_usage_lock_is_pruned`
- Finder: a model that tested the core
- Symptom: One `flock` failed with ENOLCK while `cdg rpc` opened an earlier thread. `cdg sync --prune` then deleted the store with a confirmed write.
- Cause: Any error of the lock counted as a file system without locks, on which nobody can prune either.
- Fix: The lock is tried ten more times. Only a lasting ENOLCK, or an unsupported lock, then counts as such a file system; any other error fails the open.
- Test: the scenario
