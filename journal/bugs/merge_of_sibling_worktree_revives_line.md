# Merging a second worktree brought back a deleted line
- Status: fixed
- Scripts: `merge_of_sibling_worktree_revives_line`, `merge_drops_reapplied_commit`
- Finder: a model that tested the clients
- Symptom: The parent merged a worktree's line and deleted it. Another worktree took that commit by `git merge`, and merging it added the line again.
- Cause: The base gained what git brought from the source into the target, but not the reverse.
- Fix: A version of a branch that the target has merged becomes the base if git has made its changes in the source, unless the target had undone them earlier, by the deltas' times. Accepting any version of the target was tried first: a model that checked it found that a pulled commit was dropped if it equalled an undone edit. This needs the repository, and applies only if git has not written that file in the target, where it may have discarded them. It reads up to 256 versions for each such write.
- Test: the scenarios
- Scenario: keep
