# `cdg merge NAME` does not find the fork's work
- Status: fixed
- Scripts: `worktree_merge_misses_git_branch`, `fork_unmergeable_after_next_thread`
- Finder: a model that tested checkouts
- Symptom: After a subagent's `git checkout -b`, the merge succeeded without its edits. After the next thread began, the branch did not exist.
- Cause: The name was taken only as a branch of the current thread.
- Fix: The name follows the fork to the branch that git moved it to, also after its removal, and its other branches are named. For another thread, the error gives the command that returns to it.
- Test: `crates/cdg/tests/worktree/git_merges.rs::the_name_of_a_worktree_follows_it_to_a_new_git_branch`, `the_error_for_a_fork_of_another_thread_says_how_to_merge_it`
