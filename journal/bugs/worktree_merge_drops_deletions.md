# A merge drops the deletion of text or files that have new IDs
- Status: fixed
- Scripts: `worktree_merge_drops_deletions`, `merge_after_git_merge_restores_deleted_work`, `merge_drops_removal_after_stash`, `removal_of_duplicate_file_is_dropped`
- Finder: a model that tested checkouts and the merge engine
- Symptom: Deleted lines and removed files were present after a merge without conflicts.
- Cause: Git, or an earlier merge, had replaced them by copies, and a deletion names only one copy.
- Fix: Files at one path are merged as one. The base includes the commits that both sides have, and the changes that git has already merged into the target. A removal of changed content is a recorded `edit_remove` conflict.
- Test: `crates/cdg/tests/worktree/git_merges.rs::edits_of_a_commit_of_the_thread_are_merged_from_both_sides`, `what_git_has_merged_is_not_merged_again_unless_git_undid_it`, `the_changes_of_a_fork_apply_to_files_that_the_parent_stashed_and_restored`, `crates/cdg-core/tests/behavior/merges.rs::the_removal_of_a_deduplicated_file_is_merged_or_is_a_conflict`
