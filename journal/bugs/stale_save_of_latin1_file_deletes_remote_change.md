# A stale save of a Latin-1 file deleted a remote change
- Status: fixed
- Scripts: `stale_save_of_latin1_file_deletes_remote_change`
- Finder: a model that tested the clients
- Symptom: A teammate's line was deleted, with no warning or conflict.
- Cause: Only UTF-8 was compared with older bases.
- Fix: So is any content without a NUL byte. Two earlier versions left the result as a conflict of blobs, which could hide the whole save (`latin1_edit_is_replaced_on_disk`), and so had to take a save with an edit beside the change for an ordinary edit. The blobs are now [merged by line](latin1_edit_with_deletion_is_replaced.md), which makes that exception unnecessary. The comparison also mapped all bytes that are not UTF-8 to one character, and so missed a change of only those. A move with an edit is now recognized in such files too.
- Test: the scenario of the same name, and `stale_saves::a_stale_save_that_is_not_utf8_is_held_whole`
