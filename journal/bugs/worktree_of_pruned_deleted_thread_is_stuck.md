# A directory whose deleted thread was pruned in its absence cannot start another
- Status: fixed
- Kind: other
- Scripts: `worktree_of_pruned_deleted_thread_is_stuck`
- Finder: a model that tested retention as an operator
- Cause: The directory waited for a download that could not succeed, and `cdg init` opened the previous thread's recorder, to inherit its quarantined files and its protection.
- Fix: `cdg init` takes the quarantined paths and the ignore rules from the state that pruning has saved. Untracked files are listed until `cdg add`.
- Test: the scenario
