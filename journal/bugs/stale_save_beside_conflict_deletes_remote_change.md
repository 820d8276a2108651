# A stale save of the same lines deletes a remote change
- Status: fixed
- Scripts: `stale_save_beside_conflict_deletes_remote_change`
- Finder: a model that checked the fixes of hooks
- Symptom: Both checkouts appended to a line, and the teammate inserted another below it. An outdated buffer with further edits of those lines deleted both changes.
- Cause: From reading the code: `is_intermediate` takes a save that replaces an old line of each remote hunk for a revision of the change.
- Fix: The gate holds the change, because it undoes a received one without a proof ([holds](../holds.md)).
- Test: `tests/scenarios/worktree/stale_save_beside_conflict_deletes_remote_change.py`, and `crates/cdg/tests/worktree/stale_saves.rs`
