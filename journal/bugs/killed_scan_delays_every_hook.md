# A scan that exceeds the agent's hook timeout saves no progress, so the next hook also runs for 30 s and is killed
- Status: open
- Kind: crashes and hangs
- Known issue: A scan that exceeds the agent's hook timeout saves no progress, so the next hook also runs for 30 s and is killed
- Advice: Run `cdg status`, or keep `cdg watch` running
- Scripts: `killed_scan_delays_every_hook`
- Finder: a model that tested checkouts
- Trigger: Plain use without a watcher, in a repository with a slow clean filter. A command changes 80 files whose filter takes 0.5 s each. The agent kills each hook after the 30 s that cdg installs.
- Symptom: The second hook is killed after 30 s too. Each blocks the agent for that time.
- Expected: The second hook continues from the first, or gives up early, and exits 0.
- Cause: crates/cdg-worktree/src/capture/scanning.rs:496 saves the index only after all files are converted, and a hook's scan has no deadline. Read only; journal/bugs/hooks_time_out_after_large_commit.md states it.
- Elsewhere: none checked.
- Fix: None yet.
- Test: the scenario, an expected failure
