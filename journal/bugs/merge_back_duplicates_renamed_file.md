# After a stash and a pop, merges in both directions duplicate a file that the fork renamed
- Status: fixed
- Scripts: none
- Finder: a model that tested clients
- Symptom: A fork renamed an uncommitted file, and the parent stashed and popped it. After a merge in each direction both had `PATH` and `PATH~ID`, in about one of three runs.
- Cause: The first merge kept git's copy and gave it the new path. The second grouped that copy under the path at which git had created it, and the original under the new path, so it kept both.
- Fix: A copy that has reached the base's path of its original is in that file's group.
- Test: `crates/cdg/tests/worktree/git_merges.rs::merges_in_both_directions_keep_one_copy_of_a_stashed_file_that_the_fork_renamed`
