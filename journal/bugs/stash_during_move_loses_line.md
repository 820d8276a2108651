# A stash between the halves of a move loses a line
- Status: fixed
- Scripts: none
- Finder: the random workflow test, seed 900985
- Symptom: A guest ran git, and then moved a line into a file that git had written. The deletion reached the shared branch, and the insertion only the guest's own.
- Cause: A hook ran while the destination was half written, so the deletion was recorded before git's change. That change then moved the guest to its own branch.
- Fix: While a file that git may have replaced is being written, the other edits wait too, for up to four scans. A shell call that ends meanwhile can lose the link to a file that it does not name.
- Test: `crates/cdg/tests/worktree/duplicates.rs::a_move_into_a_file_that_git_wrote_stays_on_one_branch`
