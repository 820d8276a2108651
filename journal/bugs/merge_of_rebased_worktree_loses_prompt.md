# Merging a rebased worktree loses the prompt of unchanged lines
- Status: open
- Kind: wrong answers
- Known issue: If a worktree gets a new file of the thread by `git rebase`, and edits it between two merges, blame of its other lines can end at git's import
- Advice: Use `cdg merge main` in the worktree
- Scripts: `merge_of_rebased_worktree_loses_prompt`
- Finder: a model that checked the fixes of merges
- Symptom: A worktree got the owner's new file by `git rebase`, was merged, edited that file and was merged again. Blame of another line of the file then ended at git's import.
- Cause: From reading: the second merge keeps git's copy of the file, as the only changed one. Why that copy has no origin is not established.
- Fix: Not attempted.
- Test: the scenario, an expected failure
- Scenario: keep
