# With about 67 worktrees, the watcher exhausts the usual limit of 1,024 open files and exits
- Status: open
- Kind: crashes and hangs
- Known issue: With about 67 worktrees, the watcher exhausts the usual limit of 1,024 open files and exits
- Advice: Raise the limit of open files
- Scripts: `watcher_omits_worktrees_at_file_limit`
- Finder: a model that tested checkouts
- Trigger: A repository has 75 git worktrees with threads, and the soft open file limit is 1,024, below a higher hard limit. By the same rate, the macOS default of 256 allows 16.
- Symptom: `cdg watch` exits 1 with `cannot list ".git/cdg/directories": Too many open files`, and none of the 75 saves is uploaded. It holds 15 descriptors for each worktree, idle or not, and 8 for each subagent's. Under `cdg enable` it exits silently, or stays at its limit: with 19 worktrees and 256 files, `cdg status` said "running" while three threads were not uploaded.
- Expected: The saves of every worktree are recorded and uploaded.
- Cause: only nodes raise the soft limit (crates/cdg-server/src/descriptors.rs:20). crates/cdg-worktree/src/watch/mod.rs:128 makes one failed listing fatal. The control confirms the limit.
- Elsewhere: `offline_watcher_exhausts_descriptors`. No document names this limit.
- Fix: None yet.
- Test: the scenario, an expected failure
