# After the earlier thread is pruned, a stale save deletes a merged, uncommitted line without a hold
- Status: fixed
- Kind: data loss
- Scripts: `stale_save_after_prune_deletes_change`
- Finder: a model that tested checkouts
- Trigger: Plain use, in a rare order. Merge a fork, remove it, and start the next thread. Run `cdg sync --prune`. Save an editor buffer from before the merge.
- Symptom: The branch loses the line, and `cdg sync` reports nothing. The history keeps it.
- Expected: A hold, and the branch keeps the line.
- Cause: The gate reads received changes from the earlier thread's store, which pruning deleted.
- Fix: A thread stays while a directory relies on it for a file that differs from git's `HEAD` ([decision](../thread-boundary.md)).
- Test: the scenario
