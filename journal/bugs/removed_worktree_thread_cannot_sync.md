# The thread of a removed worktree cannot be synced
- Status: fixed
- Scripts: `removed_worktree_thread_cannot_sync`, `sync_after_disable_fails_without_thread`
- Finder: a model that tested real agents
- Symptom: If the checkout had no thread, `cdg status` hid the unsynced thread of a removed worktree, and `cdg sync` failed. Status also said that the hooks had not fired.
- Cause: Both commands needed a thread in the current directory, and the check of the hooks looked only there.
- Fix: In an enabled repository they cover its other threads, as `cdg sync` does after `cdg disable`, and the check looks in every directory's state. `cdg merge` still needs a branch of the current thread.
- Test: the scenario `removed_worktree_thread_cannot_sync`
