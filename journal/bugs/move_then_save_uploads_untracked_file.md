# A move and then a save upload an older untracked file
- Status: open
- Scripts: `move_then_save_uploads_untracked_file`
- Finder: a model that tested checkouts and agent hooks
- Symptom: An untracked file that is older than the thread is uploaded if it is moved and then saved by a rename, as `sed -i` does, with no scan between.
- Cause: By the code, `follow_preexisting_files` follows a move only by inode or name, and both have changed. Release 0.3 has the bug too. If an agent's shell call did it, undoing that prompt deletes the only copy on disk.
- Fix: none yet; it was not attempted.
- Test: the scenario `move_then_save_uploads_untracked_file`, an expected failure
