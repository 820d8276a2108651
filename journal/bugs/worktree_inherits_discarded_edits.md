# A worktree inherits edits that the parent has discarded
- Status: open
- Kind: wrong answers
- Known issue: If you merge a fork, discard that with git and commit other work, merging the fork into a worktree of that commit omits the discarded edits, as it does on `main`
- Advice: Use `cdg restore --source FORK`
- Scripts: `worktree_inherits_discarded_edits`
- Finder: a model that checked the fixes of merges
- Symptom: The owner committed, made or merged edits, discarded them and created a worktree. A fork with those edits lost them by merging the worktree, and the worktree did not get them by merging the fork.
- Cause: A regression of [the worktree's start version](../worktree-start-version.md). The start was the latest version with the commit's files, which contains the edits and their undo.
- Fix: The start is the earliest such version. Open (`merge earlier`): a discard before the commit's last edit is in every such version. The worktree then merges as `main` and its forks do, so a fork that merges it also receives the undo. Starting at the import instead would revive the lines that a commit has deleted, since a thread does not show which edits were committed.
- Test: the scenario
- Scenario: keep
