# A save that deletes a teammate's line in a Latin-1 file can leave the disk
- Status: open
- Scripts: `latin1_edit_with_deletion_is_replaced`
- Finder: a model that checked fixes
- Symptom: In a file that is not UTF-8, a save that deletes a teammate's new line and has another edit becomes a conflict, in which the teammate's content can replace it on disk.
- Cause: A regression of the fix for `stale_save_of_latin1_file_deletes_remote_change`. Such a save counts as stale, so both blobs are concurrent, and the greater delta ID wins. That was the teammate's in 4 of 8 runs.
- Fix: none attempted.
- Test: `tests/scenarios/worktree/latin1_edit_with_deletion_is_replaced.py`, an expected failure
