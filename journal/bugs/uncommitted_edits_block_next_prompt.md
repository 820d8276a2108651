# After an uncommitted edit of 3,000 files, the first prompt of each later conversation blocks the agent for up to a minute
- Status: open
- Kind: crashes and hangs
- Known issue: After an uncommitted edit of 3,000 files, the first prompt of each later conversation blocks the agent for up to a minute
- Advice: Commit before the next conversation
- Scripts: `uncommitted_edits_block_next_prompt`
- Finder: a model that tested blame
- Trigger: After `cdg enable`, one call (a codemod or formatter) changes a line in many files. They stay uncommitted, and another conversation starts.
- Symptom: The prompt hook is quadratic: 0.36 s of CPU time for 300 files, and 17 s for 3,000. On a loaded machine it took 48 s, and 61 s for the next conversation, above the installed timeout of 30 s. It recurs until the edits are committed.
- Expected: A hook whose time follows the number of files; recording those edits took under 2 s.
- Cause: crates/cdg-worktree/src/setup.rs:126 records inside the hook. For each file, the origin search (record/origins.rs:180, origins/mod.rs:320) reads two versions of the previous thread, and each switch updates every changed file (crates/cdg-core/src/tree/mod.rs:120). Confirmed by stack samples.
- Elsewhere: `git_stash_is_quadratic_in_files`, `revert_is_quadratic_in_files`.
- Fix: None yet.
- Test: the scenario, an expected failure. It stops the watcher first: that won the race to record the edits in 2 of 8 runs, so the hook waited without CPU time and the scenario passed.
