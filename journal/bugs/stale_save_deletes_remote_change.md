# A stale save with no other edit deletes a remote change
- Status: open
- Kind: data loss
- Known issue: Saving an outdated editor buffer with no other edit deletes a teammate's change in every checkout; the history keeps it
- Advice: Use `cdg lsp`
- Scripts: `stale_save_deletes_remote_change`
- Finder: a model that read the project's documents and test records
- Symptom: Saving an outdated editor buffer with no other edit deletes a teammate's change in every checkout; the history keeps it.
- Cause: Without evidence from the editor, a save that only undoes the change counts as an ordinary edit.
- Fix: None is possible from the disk alone. A deliberate removal of the teammate's line reads the file and writes the same bytes by the same system calls, as the scenario does. Access times do not help, since any program may have read the file. Taking every such save for stale would undo each deliberate removal once.
- Test: `tests/scenarios/worktree/stale_save_deletes_remote_change.py`, an expected failure
