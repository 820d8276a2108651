# A guest's squash merge that is committed before a scan changes the owner's files
- Status: fixed
- Scripts: `committed_squash_reaches_owner`
- Finder: a model that compared the labels by blob ID with release 0.3.1
- Symptom: The owner's file gets the lines of the merged git branch, with the guest as their author. Deletions of received text are held.
- Cause: `git commit` deletes `AUTO_MERGE`, and no earlier commit has the blob of a three-way merge.
- Fix: A scan repeats the merge, and labels a committed blob with the same ID. Any other result is a twin of typing the same lines, so both are held: a replaced file that a scan finds together with a commit, and that adds or removes a line as a commit outside `HEAD` does. Those commits include the ones that only a reflog or a loose object has ([decision](../hold-scope.md)).
- Test: the scenario of the same name, with the twin `typed`, `a_committed_change_that_shares_a_line_with_an_unmerged_commit_is_held_like_its_edit` and `a_three_way_merge_that_is_committed_before_a_scan_is_labelled_like_its_edit`
- Review: by a model that did not write it: the original cases assert more, and `typed` is a twin of them. The three cases of `git_discards.rs` that changed from shared to held lose nothing. A merged commit that is packed and that nothing names is not covered.
