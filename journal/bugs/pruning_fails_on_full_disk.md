# `cdg sync --prune` frees nothing on a full disk
- Status: fixed
- Scripts: `pruning_fails_on_full_disk`
- Finder: a model that checked the fixes
- Symptom: It failed with "No space left on device".
- Cause: It first had to [reserve the thread's name](return_to_pruned_thread_garbles_files.md). No release had that step.
- Fix: A failed reservation is repeated after the deletion. Cost: a crash between those two steps leaves the name unreserved.
- Test: the scenario `pruning_fails_on_full_disk`
