# An export updates a branch that is being rebased
- Status: fixed
- Scripts: `export_updates_rebased_branch`
- Finder: a model that tested clients
- Symptom: `cdg export git -b BRANCH` succeeded during a rebase of that branch, and `git rebase --abort` then dropped its commit.
- Cause: `git worktree list` shows a rebasing worktree as detached.
- Fix: The export also reads the rebase state of each worktree, and refuses such a branch.
- Test: the scenario `export_updates_rebased_branch`
