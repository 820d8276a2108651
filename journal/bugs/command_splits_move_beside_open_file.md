# A command recorded half of a move while the other path was open
- Status: fixed
- Finder: an intermittent failure of `a_move_stays_one_change_while_one_of_its_files_is_open` under load
- Symptom: After `mv a b`, a command that ran while a new `a` was open for writing recorded `b` as a new file, so blame named the wrong author. After the close, the lines counted as moved by an edit, and the file had lost its ID.
- Cause: The scan of a command or of a call's end delays no finished creation, even if its inode proves a move. The test has no such command. It probably got one because a child that another test thread was starting held a copy of its descriptor, so a child process now opens that file.
- Fix: Both paths of a moved inode are recorded by one scan, whatever started it. Unrelated files do not wait. Cost: such a command omits the move, as it omits the open file. A file that is still being written after four scans no longer delays the other path, and the move is then [split as before](long_write_splits_move.md).
- Test: `crates/cdg/tests/worktree/editing.rs::a_command_does_not_split_a_move_while_one_of_its_files_is_open`
