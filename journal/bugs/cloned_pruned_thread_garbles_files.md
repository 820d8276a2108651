# Returning to a pruned thread that was cloned again rewrites the user's files
- Status: fixed
- Scripts: `cloned_pruned_thread_garbles_files`
- Finder: a model that checked the fixes
- Symptom: After `cdg clone` of a pruned thread into a linked worktree, `cdg init` with its name in the original checkout turned `RATE = 9` into `RATE = 89` or `98`.
- Cause: Only a new thread respects [the reserved name](return_to_pruned_thread_garbles_files.md). `select_thread` finds the clone first, and the checkout joins it as a guest from the import.
- Fix: A name alone never joins histories. A checkout that has uncommitted edits of another thread continues only a thread that it has joined. Otherwise it takes a free name, in the repository or at its first sync, which also covers threads that release 0.3 has pruned.
- Test: the scenario, and `worktree/thread_names`
