# A file that a checkout and its copy removed can return without a conflict
- Status: fixed
- Scripts: none
- Finder: the random workflow test, seed 11151
- Cause: The deletion of a duplicate in another file joins both recordings while the file is absent, so the engine's check never sees them on different sides. When a teammate's edit revives the file, the recorder deletes one. That was an ordinary change after the removal, and so cleared the `edit_remove` conflict.
- Fix: The deletion of a duplicate resolves no conflict. In a revived file it is written at the version that has all of the file's edits, and not its removal.
- Test: `reductions::a_file_that_returns_with_a_copys_duplicates_keeps_its_conflict`. The seed's own history is now held, because it removes an uncommitted line.
