# Pruning deletes the thread of a moved fork
- Status: open
- Scripts: `prune_deletes_thread_of_moved_fork`
- Finder: a model that tested checkouts
- Symptom: Pruning deletes the thread of a moved fork.
- Cause: `prune_thread` takes an absent directory for a removed one. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/worktree/prune_deletes_thread_of_moved_fork.py`, an expected failure
