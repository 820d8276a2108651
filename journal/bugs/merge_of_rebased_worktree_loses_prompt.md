# Merging a rebased worktree loses the prompt of unchanged lines
- Status: fixed
- Scripts: `merge_of_rebased_worktree_loses_prompt`
- Finder: a model that checked the fixes of merges
- Symptom: A worktree got the owner's new file by `git rebase`, was merged, edited that file and was merged again. Blame of another line of the file then ended at git's import.
- Cause: A command recorded its own spool up to git's first change, and then the whole spool of each other directory. So the worktree's rebase was recorded before the owner's edit that it had copied, and got no origin. The second merge kept that copy.
- Fix: Git's changes are recorded in the order of their times across all directories, each after the entries that precede it.
- Test: the scenario
- Scenario: keep
