# `cdg resume` writes the clone's uncommitted changes to the teammate's branch, which edits and deletes the teammate's files
- Status: open
- Kind: data loss
- Known issue: `cdg resume` writes the clone's uncommitted changes to the teammate's branch, which edits and deletes the teammate's files
- Scripts: `resume_shares_uncommitted_changes`
- Finder: a model that tested checkouts
- Trigger: Run `cdg resume THREAD .` in a git clone that has an uncommitted edit and a removed file. Both people run `cdg sync`.
- Symptom: Without a merge, hold or warning, the teammate's `billing.py` is deleted and `app.py` gets the debug line. If both changed one line, the teammate's file gets `compute(444333)` and a conflict. The history keeps the old text.
- Expected: The changes are only on the new branch, or the command refuses.
- Cause: crates/cdg/src/worktree/resume.rs:49 joins the source branch by `clone_thread`, which records the disk there. Only line 73 creates the new branch. Read only.
- Elsewhere: a `cdg resume` that is killed near its end also stays on the source branch, and repeating it fails with "branch already exists" (3 of 79 kill points).
- Fix: None yet.
- Test: the scenario, an expected failure
