# A directory whose deleted thread was pruned in its absence cannot start another
- Status: open
- Kind: other
- Known issue: If a git worktree or a fork is absent while its thread is pruned, after 14 days or by `cdg sync --prune`, and the cluster has deleted that thread, every command there fails with "the store is empty", also `cdg init`. Its files stay
- Advice: Move its changes to a new worktree
- Scripts: `worktree_of_pruned_deleted_thread_is_stuck`
- Finder: a model that tested retention as an operator
- Cause: The directory waits for a download that cannot succeed. `cdg init` opens the previous thread's recorder, to inherit its quarantined files and its protection. Skipping that could upload a redacted secret, so the fix has to read them from the pruned state.
- Test: the scenario, an expected failure
