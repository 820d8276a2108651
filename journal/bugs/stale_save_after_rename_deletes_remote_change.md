# After a rename, a stale save deleted a remote change
- Status: fixed
- Scripts: none
- Finder: a model that tested the clients
- Symptom: An editor kept its buffer across a local or remote rename. Its save at the new path deleted a teammate's line.
- Cause: Older bases are stored by path, and a move dropped them.
- Fix: A move shelves them under the new path, and a file that is moved and saved between two scans is compared with those of its old path. Shelved bases now also count after later remote changes. One move shelves at most 200 files: without that bound, editing 2,000 moved files took 32 s instead of 6 s on a loaded machine, because each read of a version before the move undoes all moves. An earlier version inserted the remote text again; the move is now repeated at the old base instead (`stale_save_after_move_revives_deleted_line`). An earlier version did not extend a shelf at a second move (`stale_save_after_two_moves_deletes_change`). An earlier version shelved nothing if the move and the edit arrived together (`stale_save_after_remote_move_and_edit`).
- Test: `stale_saves::a_stale_save_at_the_new_path_of_a_moved_file_keeps_a_change`
