# A stale save of a Latin-1 file deleted a remote change
- Status: fixed
- Scripts: `stale_save_of_latin1_file_deletes_remote_change`
- Finder: a model that tested the clients
- Symptom: A teammate's line was deleted, with no warning or conflict.
- Cause: Only UTF-8 was compared with older bases.
- Fix: So is any content without a NUL byte. Blobs are not merged, so the result is a conflict.
- Test: the scenario of the same name
