# A guest's squash merge that is committed before a scan changes the owner's files
- Status: open
- Kind: wrong answers
- Known issue: If a guest commits `git merge --squash` or `git cherry-pick -n` before any scan, the merged lines of a file reach the owner when the guest also edited that file, one side renamed it, both sides share a change in it, or the merged git branch is already deleted
- Advice: Run `cdg status` before `git commit`
- Scripts: `committed_squash_reaches_owner`
- Finder: a model that compared the labels by blob ID with release 0.3.1
- Symptom: The owner's file gets the lines of the merged git branch, with the guest as their author. Deletions of received text are held.
- Cause: `git commit` deletes `AUTO_MERGE`, and no earlier commit has the blob of a three-way merge.
- Fix: Partial. A scan repeats the merge from the commits that `HEAD` lacks, and labels a committed blob with the same ID. An edited result has another ID. A shared change defeats the filter by blob size, which keeps `git merge-file` out of ordinary commits; a merge within the process would need no filter. The search follows neither renames nor deleted branches.
- Test: the scenario of the same name, whose cases `edited` and `overlapping` are expected failures, and `a_three_way_merge_that_is_committed_before_a_scan_is_labelled_like_its_edit`
