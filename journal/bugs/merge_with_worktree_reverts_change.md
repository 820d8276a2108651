# Merging a worktree reverts a change of what it only received from a commit
- Status: fixed
- Scripts: `merge_with_worktree_reverts_change`
- Finder: a model that checked the fixes of merges
- Symptom: A fork deletes a file or line that the owner committed in the thread, and merges a worktree of that commit. It returns without a conflict. With `mode`, the owner's merge undoes a guest's concurrent `chmod -x`.
- Cause: A worktree's branch started at the import, so it recorded the thread's committed edits again, with new IDs. With `mode`, that git write is concurrent with the guest's, and either can win.
- Fix: The branch [starts at the recorded version](../worktree-start-version.md), also if the commit omits an edit, so git writes neither text nor a mode.
- Test: the scenario, and `worktree/overlays`
- Scenario: keep
