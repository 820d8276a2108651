# A worktree's merge of its parent omits the edits of a recorded overlay
- Status: fixed
- Finder: a model that tested working directories
- Symptom: After `cdg blame`, a rename or an adjacent edit had recorded a file's overlay, `cdg merge main` in the worktree left out the lines that its commit lacked, and listed no conflict. If the parent had edited them, the merge joined parts of two lines.
- Cause: A recorded overlay is no work of its branch, but only a merge's source was treated so. In the target it counted as a deletion.
- Fix: The first merge of a version without that change takes the commit's file as its base. That alone revived the lines if the parent then discarded them, because the merge's copies counted as the worktree's insertions. So the base of the merge back keeps what such a merge has restored, and ignores the versions between its writes, one of which dropped a line that git had restored. The copies have the [limits of all copies](older_worktree_merge_rewrites_untouched_file.md).
- Test: `crates/cdg/tests/worktree/overlays.rs::only_the_first_merge_of_the_parent_brings_the_edits_of_a_recorded_overlay`, and the two tests after it
