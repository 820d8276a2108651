# Returning to a pruned thread that was cloned again rewrites the user's files
- Status: open
- Kind: wrong answers
- Known issue: If a pruned thread is cloned into a linked worktree, or release 0.3 has pruned it, `cdg init` with its name merges its edits into the files that have replaced them, with conflicts
- Advice: Use a new name
- Scripts: `cloned_pruned_thread_garbles_files`
- Finder: a model that checked the fixes
- Symptom: After `cdg clone` of a pruned thread into a linked worktree, `cdg init` with its name in the original checkout turned `RATE = 9` into `RATE = 89` or `98`.
- Cause: Only a new thread respects [the reserved name](return_to_pruned_thread_garbles_files.md). `select_thread` finds the clone first, and the checkout joins it as a guest from the import.
- Fix: none attempted.
- Test: the scenario of the same name, an expected failure
