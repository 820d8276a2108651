# A stale save of a moved file conflicts with its next move
- Status: fixed
- Scripts: `stale_save_undoes_later_move`
- Finder: a model that checked fixes
- Symptom: Saving an outdated buffer of a file that a teammate has moved conflicts with its next move, and can undo that.
- Cause: `restore_shelved_base` in `record/shelved_bases.rs` repeats the first move at the old base, concurrently with the later one. Before that, such a save deleted the teammate's change.
- Fix: A directory that merges such a conflict treats the repetition as its original, and renames the file to the path that then remains (`record/duplicates/renames.rs`). Two different later moves still conflict. Not repeating the move was rejected: the move descends from the teammate's edit, so no version would have the saved text at the new path, which the base of a file must.
- Test: the scenario of the same name
