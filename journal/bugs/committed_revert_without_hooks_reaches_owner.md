# Without hooks, a guest's committed `git revert -n` removes the owner's file
- Status: open
- Scripts: `committed_revert_without_hooks_reaches_owner`
- Finder: the model that fixed the wider bug; a model that listed the known issues reproduced it
- Symptom: A guest ran `git revert -n` on a commit that had added the owner's file, and committed before a scan. The file was removed in the owner's checkout.
- Cause: The commit deletes `AUTO_MERGE`, and no hook names the command, so the removal looks like `rm` and `git commit`. A return to an ancestor's exact content was suspected too, but five attempts with `git revert -n`, `git checkout` and `git restore` did not reproduce it. The fix of [the wider bug](committed_three_way_merge_reaches_owner.md) left this trigger.
- Fix: none yet.
- Test: `tests/scenarios/worktree/committed_revert_without_hooks_reaches_owner.py`, an expected failure
