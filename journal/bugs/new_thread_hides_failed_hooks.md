# `cdg status` forgets failed hooks when the directory changes threads, so edits lose their prompt without any warning
- Status: open
- Kind: wrong answers
- Known issue: `cdg status` forgets failed hooks when the directory changes threads, so edits lose their prompt without any warning
- Scripts: `new_thread_hides_failed_hooks`
- Finder: a model that tested blame
- Trigger: After `cdg enable`, the disk is full while a conversation begins and makes an edit. Space returns, and its next hook starts the new thread.
- Symptom: Every hook exits 0, blame credits the agent's edit to the person, and `cdg status` has no warning. The same failure in a continuing conversation is listed. It also showed on ext4.
- Expected: `cdg status` lists the failed hooks, until `--clear-warnings`.
- Cause: crates/cdg-worktree/src/layout.rs:453 keeps the failure log in the state of the current thread, and `init_worktree` (setup.rs) carries neither it nor the warnings of `capture.sqlite` to the next one. Only read.
- Elsewhere: by the same code, each capture warning of an enabled repository lasts only until the next conversation. That includes "a hook event was damaged on disk".
- Fix: None yet.
- Test: the scenario, an expected failure
