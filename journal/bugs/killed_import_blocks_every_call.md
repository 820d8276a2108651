# If the first import outlasts the hook timeout, every prompt and tool call blocks until it is killed, and nothing is recorded
- Status: open
- Kind: crashes and hangs
- Known issue: If the first import outlasts the hook timeout, every prompt and tool call blocks until it is killed, and nothing is recorded
- Advice: In a large repository, run `cdg init` before the first prompt
- Scripts: `killed_import_blocks_every_call`
- Finder: a model that tested checkouts
- Trigger: `cdg enable` in a repository whose import takes over 30 s; 100,000 small files took 15 s on one core. The script scales both down: 20,000 files, and a timeout of 40% of their import.
- Symptom: The prompt hook and all 10 opening hooks are killed. Each starts another import under a new name, and leaves a thread directory. No watcher starts, and no edit is recorded. `cdg status` says only "The next agent conversation starts a thread".
- Expected: The import continues or resumes, so that later hooks return; or a warning.
- Cause: crates/cdg-worktree/src/automatic/conversations.rs:278 runs `init_worktree` inside the hook, with a random name, so no attempt resumes another. The watcher starts only afterwards. Only read.
- Elsewhere: each later conversation imports again, in 9 to 11 s at 100,000 files.
- Fix: None yet.
- Test: the scenario, an expected failure
