# A stale save of a Latin-1 file deleted a remote change
- Status: open
- Scripts: `stale_save_of_latin1_file_deletes_remote_change`
- Finder: a model that tested the clients
- Symptom: A teammate's line was deleted, with no warning or conflict.
- Cause: Only UTF-8 was compared with older bases.
- Fix: So is any content without a NUL byte. Blobs are not merged, so the result is a conflict. An earlier version hid a save that replaced the remote line behind a conflict; a save with an edit beside the change is now an ordinary edit, so the scenario is an expected failure with `adjacent` (`latin1_edit_is_replaced_on_disk`).
- Test: the scenario of the same name
