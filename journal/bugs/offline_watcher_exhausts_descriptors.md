# An offline watcher keeps every conversation's thread open, until it exits with "Too many open files"
- Status: open
- Kind: crashes and hangs
- Known issue: An offline watcher keeps every conversation's thread open, until it exits with "Too many open files"
- Advice: Raise the limit of open files
- Scripts: `offline_watcher_exhausts_descriptors`
- Finder: a model that tested checkouts
- Trigger: Plain use and an ordinary fault. After `cdg enable`, the cluster is unreachable for about 37 conversations at an open file limit of 256 (the macOS default), or about 155 at 1,024 (eight days at 20 a day).
- Symptom: Each waiting thread costs about 6.5 descriptors, 2 OS threads and 5.5 MB: 908 descriptors and 795 MB after 140 conversations, against 19 and 54 MB online. `cdg watch` then exits 1. The one that a hook restarts grows again and exits silently. In one run, 47,270 deltas stayed unacknowledged after the cluster had returned, until `cdg sync`.
- Expected: Bounded resources, and uploads when the network returns.
- Cause: crates/cdg-worktree/src/watch/mod.rs:259 keeps every unfinished connection, and `MAX_UPLOAD_COUNT` (line 309) counts only those that have not failed. Line 128 makes one failed listing fatal. Growth measured; lines only read.
- Elsewhere: `watcher_omits_worktrees_at_file_limit`.
- Fix: None yet.
- Test: the scenario, an expected failure
