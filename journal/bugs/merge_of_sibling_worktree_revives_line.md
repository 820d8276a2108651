# Merging a second worktree brought back a deleted line
- Status: fixed
- Scripts: `merge_of_sibling_worktree_revives_line`, `merge_drops_reapplied_commit`
- Finder: a model that tested the clients
- Symptom: The parent merged a worktree's line and deleted it. Another worktree took that commit by `git merge`, and merging it added the line again.
- Cause: The base gains what git brought from the source into the target, but not the reverse.
- Fix: For each path, a commit also counts as shared if another checkout has recorded it, the target has every change of that path before the record, and the target's own git has not changed the path since. Commits that release 0.3.1 or an earlier one saw have no record. Two earlier attempts were undone. Taking as the base any version of the target whose changes git had made in the source dropped a pulled or reapplied commit that equalled an undone edit. Requiring that the undo is later than git's write did not fix the scenario.
- Test: both scenarios
