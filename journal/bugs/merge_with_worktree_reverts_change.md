# Merging a worktree reverts a change of what it only received from a commit
- Status: open
- Scripts: `merge_with_worktree_reverts_change`
- Finder: a model that checked the fixes of merges
- Symptom: A fork deletes a file or line that the owner committed in the thread, and merges a worktree of that commit. It returns without a conflict. With `mode`, the owner's merge undoes a guest's concurrent `chmod -x`.
- Cause: From reading: `find_base` does not advance the base when the worktree's git write only repeats an earlier edit of the target. With `mode`, that git write is concurrent with the guest's, and either can win.
- Fix: Not attempted.
- Test: the scenario
- Scenario: keep
