# A save that deletes a teammate's line in a Latin-1 file can leave the disk
- Status: fixed
- Scripts: `latin1_edit_with_deletion_is_replaced`
- Finder: a model that checked fixes
- Symptom: In a file that is not UTF-8, a save that deletes a teammate's new line and has another edit becomes a conflict, in which the teammate's content can replace it on disk.
- Cause: A regression of the fix for `stale_save_of_latin1_file_deletes_remote_change`. Such a save counts as stale, so both blobs are concurrent, and the greater delta ID wins. That was the teammate's in 4 of 8 runs.
- Fix: After such a save, the recorder writes a merge of both blobs by line (`record/stale_blobs.rs`). The result is that of a UTF-8 file: the save's edit stays, and the teammate's line returns with a warning. Where both have changed one line, the file has both lines and a conflict. Cost: [a replacement of a teammate's new line](replaced_line_taken_for_stale_save.md) now keeps both lines in such files too.
- Test: the scenario of the same name, which now also requires that there is no conflict, and `stale_saves::a_stale_save_that_is_not_utf8_is_held_whole`
