# After another program's edit, a stale save deleted a remote change
- Status: fixed
- Scripts: `stale_save_after_local_edit_deletes_remote_change`
- Finder: a model that tested the clients
- Symptom: A person ran `sed -i`, and then saved an outdated buffer with `cdg lsp`. A teammate's line was deleted.
- Cause: Every change outside a shell call counted as the editor's save, and dropped the older bases.
- Fix: The gate holds the change, because it undoes a received one without a proof ([holds](../holds.md)).
- Test: `tests/scenarios/worktree/stale_save_after_local_edit_deletes_remote_change.py`, and `crates/cdg/tests/worktree/stale_saves.rs`
