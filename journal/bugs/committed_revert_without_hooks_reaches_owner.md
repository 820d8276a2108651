# Without hooks, a guest's committed `git revert -n` removes the owner's file
- Status: fixed
- Scripts: `committed_revert_without_hooks_reaches_owner`
- Finder: the model that fixed the wider bug; a model that listed the known issues reproduced it
- Symptom: A guest ran `git revert -n` on a commit that had added the owner's file, and committed before a scan. The file was removed in the owner's checkout.
- Cause: The commit deletes `AUTO_MERGE`, and no hook names the command, so the removal looks like `rm` and `git commit`. A return to an ancestor's exact content was suspected too, but five attempts with `git revert -n`, `git checkout` and `git restore` did not reproduce it. The fix of [the wider bug](committed_three_way_merge_reaches_owner.md) left this trigger.
- Fix: A newly committed removal is git's if its commit reverts all files of the recent commit that added the file, or repeats all files of another branch's commit that removes it. That also covers `git cherry-pick -n` and `git merge --squash`. The time of the commit's tree was rejected as evidence for `git rm`: a revert of several commits, or a later edit, also stores the tree after the removal. Cost: without hooks or a scan between them, `git rm` and `git commit` of exactly the files that one commit added count as a revert. An earlier version also matched a commit with edits of other files (`committed_removal_detaches_guest`).
- Test: the scenario of the same name; `git_discards::a_revert_that_is_committed_before_a_scan_is_held_like_its_edit` and `owners::a_committed_removal_or_move_that_reverts_no_commit_reaches_the_owner`
