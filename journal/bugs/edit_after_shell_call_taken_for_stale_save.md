# An edit after a shell call is taken for a stale save
- Status: fixed
- Scripts: `edit_after_shell_call_taken_for_stale_save`
- Finder: a model that checked the fixes of checkouts
- Symptom: A revised line was doubled, and deleted lines returned. This is a regression from 0.3.
- Cause: A change during a shell call keeps the file's older bases, and a revision of its line counted as a concurrent edit.
- Fix: A save that revises a line which a shell call inserted, and keeps all of that line's new words, is not based on a text that lacks them. Dropping the older bases instead would let a stale save delete a teammate's change.
- Test: `stale_saves::a_save_that_keeps_the_merged_change_is_published`
