# A merge dropped a fork's edit of a commit that it got from a worktree
- Status: fixed
- Scripts: `merge_through_worktree_drops_deletion`, `merge_through_worktree_garbles_line`, `merge_drops_restored_line_after_stash`
- Finder: a model that tested the clients
- Symptom: An older fork merged a worktree of the parent's commit, and deleted or revised a line of that commit. Merging the fork kept the line, or mixed both versions in a conflict.
- Cause: Git's writes on other branches never moved the base, on the assumption that their merge had left them out. That merge keeps a commit which its target lacks.
- Fix: Such a write moves the base if the merge that brought it into the source added its change, and its branch never undid it. A model that checked the fix found that a popped stash dropped a later edit without that condition. This needs the repository.
- Test: the scenarios
- Scenario: keep
