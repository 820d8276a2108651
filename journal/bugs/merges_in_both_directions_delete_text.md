# After merges in both directions, git's changes delete the other side's text
- Status: fixed
- Scripts: none
- Finder: a model that checked the fixes of merges
- Symptom: A subagent ran `cdg merge main` and `git stash`, and merging it deleted the parent's uncommitted lines. A committed line that the parent had deleted and restored with git was deleted after merges in both directions. Neither was a conflict.
- Cause: The choice of a base assumed that each version of the source descends from the common ancestors. Versions before its merge of the target do not.
- Fix: A write by git returns to an earlier version's base only if no merge of the target lies between them. The versions before the source's first edit and before each write by git are compared too.
- Test: `crates/cdg/tests/worktree/git_merges.rs::a_stash_after_a_merge_of_the_parent_does_not_change_the_edits_of_the_parent`, `merges_in_both_directions_keep_a_line_that_the_parent_deleted_and_restored`
