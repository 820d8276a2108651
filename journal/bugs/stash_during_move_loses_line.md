# A stash between the halves of a move loses a line
- Status: fixed
- Scripts: `stash_during_move_loses_line`
- Finder: the random workflow test, seed 900985
- Symptom: A guest ran git, and then moved a line into a file that git had written. The deletion reached the shared branch, and the insertion only the guest's own.
- Cause: A hook ran while the destination was half written, so the deletion was recorded before git's change. That change then moved the guest to its own branch.
- Fix: While a file that git may have replaced is being written, the other edits wait too, for up to four scans. The first version also delayed the scans of commands and of a call's end: with an open log, `cdg export git` and `cdg fork` then omitted finished edits, and calls lost their links. So a scan now also takes git's content of an open file from git's index or the merge's tree, and records it before the edits.
- Test: `crates/cdg/tests/worktree/duplicates.rs::a_move_into_a_file_that_git_wrote_stays_on_one_branch`, `an_open_file_that_git_wrote_hides_no_other_edit_from_a_command`; `tests/scenarios/worktree/stash_during_move_loses_line.py`
