# A random workflow links an agent's line to git
- Status: fixed
- Scripts: none; seed 1500792 of the random workflows, the only failure of 1,000 new seeds
- Finder: a model that ran new seeds
- Symptom: After rebases and branch switches in three checkouts, a line of an `Edit` call is blamed on a git import instead of its prompt.
- Cause: `git switch` carried a teammate's uncommitted lines to a git branch that already had a branch in the thread. `return_to_branch` recorded them there as git's, and the origin index had only local changes.
- Fix: It first indexes the carried files as the disk shows them.
- Test: `random_workflows::reductions::a_remote_edit_that_git_carries_to_another_branch_keeps_its_prompt`
