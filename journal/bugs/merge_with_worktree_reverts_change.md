# Merging a worktree reverts a change of what it only received from a commit
- Status: open
- Kind: wrong answers
- Known issue: If a commit of the thread omits an earlier edit, the owner's merge of a worktree of that commit can undo a guest's concurrent `chmod` of a committed mode
- Advice: Sync before merging
- Scripts: `merge_with_worktree_reverts_change`
- Finder: a model that checked the fixes of merges
- Symptom: A fork deletes a file or line that the owner committed in the thread, and merges a worktree of that commit. It returns without a conflict. With `mode`, the owner's merge undoes a guest's concurrent `chmod -x`.
- Cause: A worktree's branch started at the import, so it recorded the thread's committed edits again, with new IDs. With `mode`, that git write is concurrent with the guest's, and either can win.
- Fix: The branch [starts at the committed version](../worktree-start-version.md). If there is none, because the commit omits an earlier edit, a commit counts as shared where the target has the owner's edit, as in `merge_of_sibling_worktree_revives_line`. Open: `mode uncommitted`. Git's copy of the mode is then an ordinary write, and a sync has no repository with which to recognize it.
- Test: the scenario; `mode uncommitted` is an expected failure
- Scenario: keep
