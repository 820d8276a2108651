# With a fork inside the checkout, `git stash -u` and a merge delete every file
- Status: open
- Scripts: `git_stash_empties_inner_fork`
- Finder: a model that tested checkouts
- Symptom: With a fork inside the checkout, `git stash -u` and a merge delete every file.
- Cause: `fork_worktree` does not exclude the fork from the surrounding git, so git removes its files, and the fork records ordinary removals. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/worktree/git_stash_empties_inner_fork.py`, an expected failure
