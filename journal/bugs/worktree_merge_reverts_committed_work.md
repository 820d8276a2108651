# A merge takes git's changes in the source for work
- Status: fixed
- Scripts: `worktree_merge_reverts_committed_work`, `guest_merge_carries_stash_to_owner`
- Finder: a model that tested checkouts
- Symptom: Merging a worktree of an older commit reverted the feature branch. Merging a guest's branch applied its stash to the owner's files.
- Cause: Git's writes are ordinary deletions and insertions, and a merge was their union.
- Fix: A file that git wrote gets a three-way merge by path, whose base follows each git change that only returns the source to a shared commit. The merge writes the difference from the union, with origins, and undoes removals. Costs: a merge can insert text, which [concurrent merges can double](concurrent_path_merges_duplicate_text.md), and reads such files whole. Release 0.3 shows the same files, but does not list a conflict that has no concurrent deltas. Without the repository, only the first import and a branch's first git change are recognized.
- Test: `crates/cdg/tests/worktree/git_merges.rs::a_worktree_of_an_older_commit_brings_only_its_own_edits`, `the_stash_of_a_guest_is_not_merged_into_the_branch_of_the_owner`
