# A thread that the cluster has deleted is never pruned
- Status: fixed
- Scripts: none
- Finder: a model that tested the commands
- Symptom: After `cdg threads delete`, `cdg sync --prune` kept the acknowledged local copy, and warned each time.
- Cause: Pruning followed only a successful sync, and the host refuses every sync of a deleted thread.
- Fix: That refusal is noted with the thread, and counts as its final sync, for `--prune`, for idle threads and in the watcher. A copy with changes that the host never had may be the only one, so it needs `--prune --force`, which the warning names.
- Test: `worktree/thread_names`
