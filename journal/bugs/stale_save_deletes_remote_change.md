# A stale save with no other edit deletes a remote change
- Status: fixed
- Scripts: `stale_save_deletes_remote_change`
- Finder: a model that read the project's documents and test records
- Symptom: Saving an outdated editor buffer with no other edit deletes a teammate's change in every checkout; the history keeps it.
- Cause: Without evidence from the editor, a save that only undoes the change counts as an ordinary edit.
- Fix: The gate holds the change, because it undoes a received one without a proof ([holds](../holds.md)).
- Test: `tests/scenarios/worktree/stale_save_deletes_remote_change.py`, and `crates/cdg/tests/worktree/stale_saves.rs`
