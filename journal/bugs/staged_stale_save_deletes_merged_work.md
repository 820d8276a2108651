# A stale save that git adds deletes merged work
- Status: fixed
- Scripts: `staged_stale_save_deletes_merged_work`
- Finder: a model that tested the clients
- Symptom: A stale save by rename, followed by `git add` before a scan, deletes a fork's change, and guests leave the branch.
- Cause: The disk and git's index are the same as after `git restore`, an edit and `git add`.
- Fix: The gate holds the change, because it undoes a received one without a proof ([holds](../holds.md)).
- Test: `tests/scenarios/worktree/staged_stale_save_deletes_merged_work.py`, and `crates/cdg/tests/worktree/stale_saves.rs`
