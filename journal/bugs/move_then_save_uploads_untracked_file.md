# A move and then a save upload an older untracked file
- Status: fixed
- Scripts: `move_then_save_uploads_untracked_file`, `many_ignored_files_disable_move_check`, `ignored_file_loses_move_check`
- Finder: a model that tested checkouts and agent hooks
- Symptom: An untracked file that is older than the thread is uploaded if it is moved and then saved by a rename, as `sed -i` does, with no scan between.
- Cause: By the code, `follow_preexisting_files` follows a move only by inode or name, and both have changed. Release 0.3 has the bug too. If an agent's shell call did it, undoing that prompt deletes the only copy on disk.
- Fix: Scans keep 16 hashes of word trigrams of up to 2,000 excluded or filtered files, of which at most half are ignored ones. If such a file disappears, a new file with more than half of them is that file, unless an edit call wrote it or the scan also finds a recorded file removed.
- Test: the scenarios of those names
- Scenario: keep
