# Forks with equal names share a branch
- Status: open
- Scripts: `equal_fork_names_merge_teammates_work`
- Finder: a model that tested the clients and checkouts
- Symptom: If two checkouts name a fork or worktree equally, `cdg merge` takes the teammate's unmerged work, and may omit your own.
- Cause: The branch name is the bare directory name, and equal names are one branch. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/worktree/equal_fork_names_merge_teammates_work.py`, an expected failure
