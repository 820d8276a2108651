# Every removed worktree leaves about 120 KiB of state forever, which the watcher reads five times a second
- Status: open
- Kind: other
- Known issue: Every removed worktree leaves about 120 KiB of state forever, which the watcher reads five times a second
- Scripts: `removed_worktrees_are_never_pruned`
- Finder: a model that tested checkouts
- Trigger: Subagents work in git worktrees, which `git worktree remove` deletes. Their thread is pruned, and `cdg sync --prune` runs a year later.
- Symptom: 100 worktrees of a two-file repository leave 12.8 MB, against 0.5 MB without them. With 400, all 401 state directories remained after pruning, and the idle watcher used 13% of a core. Pruning them took 31 s. At 20 conversations a day with three subagents each, that is 2.6 GB a year.
- Expected: The state of a worktree that git has removed leaves the disk at some time.
- Cause: crates/cdg-worktree/src/other_directories.rs:193 keeps each absent directory, with its `capture.sqlite`, in case it has only moved; nothing expires it. `list_active` (layout.rs:312) reads them all, for the watcher and for hooks. The remaining files confirm it.
- Elsewhere: `pruned/` gains one file for each thread.
- Fix: None yet.
- Test: the scenario, an expected failure
