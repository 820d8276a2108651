# A merge took a fork for a git branch by its name
- Status: fixed
- Scripts: `numbered_fork_taken_for_git_branch`
- Finder: a model that checked the fixes
- Symptom: A fork's own fork `issue-104233` was named as its git branch, and a git branch with the name of its worktree was not.
- Cause: A regression of the fix for `guest_merge_misses_git_branch`, which read only the names of branches.
- Fix: The branch must have a record of the git branch after which it is named.
- Test: the scenario of the same name, and `guest_merge_misses_git_branch_of_equal_name`
