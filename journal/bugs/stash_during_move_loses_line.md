# A stash between the halves of a move loses a line
- Status: open
- Scripts: `stash_during_move_loses_line`
- Finder: the random workflow test, seed 900985
- Symptom: A guest ran git, and then moved a line into a file that git had written. The deletion reached the shared branch, and the insertion only the guest's own.
- Cause: A hook ran while the destination was half written, so the deletion was recorded before git's change. That change then moved the guest to its own branch.
- Fix: Partial. While a file that git may have replaced is being written, the other edits wait too, for up to four scans. The first version also delayed the scans of commands and of a call's end: with an open log, `cdg export git` and `cdg fork` then omitted finished edits, and calls lost their links. So those scans still record the deletion first. A complete fix would take git's content from the index or the merge's tree while the file is open.
- Test: `crates/cdg/tests/worktree/duplicates.rs::a_move_into_a_file_that_git_wrote_stays_on_one_branch`, `an_open_file_that_git_wrote_hides_no_other_edit_from_a_command`; `tests/scenarios/worktree/stash_during_move_loses_line.py`, an expected failure
