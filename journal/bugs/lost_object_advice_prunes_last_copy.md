# The guide's steps for a lost object make the next `cdg sync` delete the only copy of the thread
- Status: open
- Kind: data loss
- Known issue: The guide's steps for a lost object make the next `cdg sync` delete the only copy of the thread
- Scripts: `lost_object_advice_prunes_last_copy`
- Finder: a model that tested the operator's tools
- Trigger: The bucket loses an object that no backup has. The operator follows that row. The replica is a repository that has started its next thread.
- Symptom: `cdg sync` prints "Deleted the local copy of thread", and the prompts are gone everywhere.
- Expected: The replica keeps the thread, or can upload it again.
- Cause: crates/cdg-worktree/src/other_directories.rs:153 prunes every deleted thread whose deltas were once acknowledged. The guide does not say to copy the store first. Read.
- Elsewhere: `cdg watch` prunes in the same way. No replica can refill a lost object: see `old_disk_names_deleted_object`.
- Fix: None yet.
- Test: the scenario, an expected failure
