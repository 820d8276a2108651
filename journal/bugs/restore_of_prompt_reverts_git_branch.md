# Undoing the first prompt after a git switch writes the previous git branch
- Status: fixed
- Scripts: `restore_of_prompt_reverts_git_branch`
- Finder: a model that tested checkouts
- Symptom: `cdg restore --source PROMPT .` reverted the whole git branch.
- Cause: The prompt was recorded before the deferred change of branch.
- Fix: A prompt first creates the deferred branch if git has changed files. Cost: that branch is recorded even if no edit follows.
- Test: `unrelated_files::undoing_the_first_prompt_after_a_git_switch_keeps_that_git_branch`
