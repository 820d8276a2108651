# A stale save of a moved file conflicts with its next move
- Status: open
- Scripts: `stale_save_undoes_later_move`
- Finder: a model that checked fixes
- Symptom: Saving an outdated buffer of a file that a teammate has moved conflicts with its next move, and can undo that.
- Cause: `restore_shelved_base` in `record/shelved_bases.rs` repeats the first move at the old base, concurrently with the later one. Before that, such a save deleted the teammate's change.
- Fix: none attempted.
- Test: `tests/scenarios/worktree/stale_save_undoes_later_move.py`, an expected failure
