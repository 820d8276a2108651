# After the earlier thread is pruned, a stale save deletes a merged, uncommitted line without a hold
- Status: open
- Kind: data loss
- Known issue: After the earlier thread is pruned, a stale save deletes a merged, uncommitted line without a hold
- Scripts: `stale_save_after_prune_deletes_change`
- Finder: a model that tested checkouts
- Trigger: Plain use, in a rare order. Merge a fork, remove it, and start the next thread. Run `cdg sync --prune`. Save an editor buffer from before the merge.
- Symptom: The branch loses the line, and `cdg sync` reports nothing. The history keeps it.
- Expected: A hold, and the branch keeps the line.
- Cause: the gate reads received changes only from the earlier thread's local store (crates/cdg-worktree/src/record/inheritance.rs), which the prune deletes although the current thread still relies on it. Read only; journal/bugs/stale_save_in_next_thread_deletes_change.md states it.
- Elsewhere: the automatic prune after 14 days; not tested.
- Fix: None yet.
- Test: the scenario, an expected failure
