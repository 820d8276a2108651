# A move or `chmod` counted as git's change
- Status: fixed
- Scripts: none
- Finder: a model that tested the clients, and random histories of moves (4 of 240)
- Symptom: A guest left its branch after `mv` or `chmod` of a pulled or received file, if git had that content, the new path or the old one.
- Cause: Such a file is newer than git's last scanned state, so it counted as replaced. Its old path counted as cleaned if it was moved over another file. With an edit, git's content for an earlier path was taken for the source.
- Fix: A file with recorded content whose inode changed after its last write was moved, since git renames no file. An edited file is a move if a removed file is at least as close as git's content. A file that still resembles its recorded content was not restored and moved away. [Labels and holds](../git-labels.md) have since replaced this fix.
- Test: `owners::a_move_back_to_a_committed_path_is_not_labelled`, `owners::a_move_over_a_file_or_a_change_of_mode_reaches_the_owner`
