# Merging a second worktree brought back a deleted line
- Status: open
- Scripts: `merge_of_sibling_worktree_revives_line`, `merge_drops_reapplied_commit`
- Finder: a model that tested the clients
- Symptom: The parent merged a worktree's line and deleted it. Another worktree took that commit by `git merge`, and merging it added the line again.
- Cause: The base gains what git brought from the source into the target, but not the reverse.
- Fix: none yet. Two attempts were undone. Taking as the base any version of the target whose changes git had made in the source dropped a pulled or reapplied commit that equalled an undone edit, as a model that checked it found. Requiring that the undo is later than git's write, by the deltas' times, did not fix the scenario. A fix needs to know which commit has the first worktree's edit, and a thread has no record of `git commit`.
- Test: the scenario `merge_of_sibling_worktree_revives_line`, an expected failure; `merge_drops_reapplied_commit` must pass
