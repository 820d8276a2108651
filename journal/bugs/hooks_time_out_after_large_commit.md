# After a large edit, commit and switch, every scanning hook hangs until it is killed, and its event is lost
- Status: fixed
- Scripts: `hooks_time_out_after_large_commit`
- Finder: a model that tested the links from edits to prompts
- Symptom: After one call edits 15,000 files, commits and switches, every scanning hook runs until it is killed, and its event is lost.
- Cause: `list_unscanned_edits` ran git once for each file. A hook saved its event only after its scan, and a killed scan saves no progress.
- Fix: One git process reads the sources of 256 files, and a hook saves its event before it scans. A killed scan still saves no progress.
- Test: `crates/cdg/tests/worktree/pending_events.rs::a_hook_does_not_run_git_for_each_stashed_file`
