# A stale save after a shell call deletes a remote change
- Status: open
- Scripts: `stale_save_after_shell_edit_deletes_remote_change`
- Finder: a model that tested the clients and checkouts
- Symptom: After an agent's shell call touches a file, a stale save deletes a teammate's change, even with `cdg lsp`.
- Cause: The call's change counts as a person's save, which discards the file's older bases. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/worktree/stale_save_after_shell_edit_deletes_remote_change.py`, an expected failure
