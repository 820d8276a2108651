# `cdg restore` deletes an ignored file that an agent moved and added
- Status: fixed
- Scripts: `restore_deletes_moved_ignored_file`
- Finder: a model that tested the clients and checkouts
- Symptom: Undoing the prompt removed the user's file under both names.
- Cause: A file that git added was matched with the excluded ones only by its path, so its text was the call's.
- Fix: It is matched by its inode too.
- Test: the scenario `restore_deletes_moved_ignored_file`
- Scenario: keep
