# Merging a rebased worktree loses the prompt of unchanged lines
- Status: open
- Scripts: `merge_of_rebased_worktree_loses_prompt`
- Finder: a model that checked the fixes of merges
- Symptom: A worktree got the owner's new file by `git rebase`, was merged, edited that file and was merged again. Blame of another line of the file then ended at git's import.
- Cause: From reading: the second merge keeps git's copy of the file, as the only changed one. Why that copy has no origin is not established.
- Fix: Not attempted.
- Test: the scenario, an expected failure
- Scenario: keep
