# A merge drops a worktree's revert of the thread's commit
- Status: fixed
- Scripts: `merge_drops_worktree_revert`
- Finder: a model that tested clients
- Symptom: `cdg merge` omitted a subagent's `git revert` of a commit that was made during the thread.
- Cause: The worktree's branch starts at the import, so the revert looked like a return to its own earlier version.
- Fix: Where git supplies the shared commit, that decides whether a return to the import is a change.
- Test: the scenario `merge_drops_worktree_revert`
