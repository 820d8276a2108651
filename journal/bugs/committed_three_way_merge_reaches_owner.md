# A guest's `git revert -n`, committed before a scan, changed the owner's files
- Status: fixed
- Scripts: `committed_three_way_merge_reaches_owner`
- Finder: a model that tested the clients and checkouts
- Symptom: `git revert -n`, `git merge --squash` or `git cherry-pick -n`, followed by `git commit`, was shared as an edit.
- Cause: The result of a merge was known only through `AUTO_MERGE`, which the commit deletes.
- Fix: Newly committed content is git's if its object was not stored after the file's write, and a running checkout names the file, a running merge restores an earlier content, or its added and removed lines equal the difference of two of git's other contents for the path. A call that commits and merges nothing rules that out, and so does a packed object without a running merge. The first version trusted timestamps and any running merge, and took edits for git's after a formatter or `git gc`. Fixed later: [`packed_revert_reaches_owner`](packed_revert_reaches_owner.md) and [`committed_revert_without_hooks_reaches_owner`](committed_revert_without_hooks_reaches_owner.md). [Labels and holds](../git-labels.md) have since replaced this fix.
- Test: `crates/cdg/tests/worktree/git_discards.rs::a_revert_that_is_committed_before_a_scan_is_held_like_its_edit`
