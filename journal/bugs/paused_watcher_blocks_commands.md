# A paused watcher blocks commands
- Status: fixed
- Scripts: `paused_watcher_blocks_commands`, `paused_process_fails_no_command`
- Finder: a model that tested the clients and checkouts
- Symptom: A watcher that was paused while it recorded blocked `cdg blame` and `cdg sync --timeout` without end.
- Cause: `Recorder::open` waited for `record.lock`, and only hooks set a timeout.
- Fix: The locks are leases. A process takes one over after 1.5 s without a heartbeat, and each resource rejects the later writes of the former holder ([decision](../paused-processes.md)). No process is signalled. [Pruning and the migration from 0.1](paused_prune_blocks_commands.md) were fixed later.
- Test: both scenarios, and the unit tests of `cdg-worktree/src/locks`
