# `cdg resume` starts from a dropped hold, and merging that branch deletes the line that the author chose to keep
- Status: open
- Kind: wrong answers
- Known issue: `cdg resume` starts from a dropped hold, and merging that branch deletes the line that the author chose to keep
- Scripts: `resume_starts_from_dropped_hold`
- Finder: a model that tested checkouts
- Trigger: The latest prompt's last edit is held: `sed` deletes a merged `check_access()`. The author drops the hold, and edits by hand. A teammate runs `cdg resume`, edits, and the author merges that branch.
- Symptom: "Forked branch continued from held/...". The teammate's files have the rejected deletion, and lack the author's later edit. The merge exits 0, and deletes `check_access()` from the author's file.
- Expected: The teammate gets the author's files, and the line stays.
- Cause: crates/cdg-worktree/src/handover.rs:67 returns the branch of the prompt's last edit whenever the prompt's branch lacks it, without excluding `held/` branches. Read only; the printed branch agrees.
- Elsewhere: an open hold is chosen too.
- Fix: None yet.
- Test: the scenario, an expected failure
