# `cdg search --git-branch` misses the thread that created and committed to that branch
- Status: open
- Scripts: `search_misses_git_branch`
- Finder: a model that tested the links from edits to prompts
- Symptom: `cdg search --git-branch` misses the thread that created and committed to that branch.
- Cause: The index reads branch names only from git records, which are probably deferred until the first edit.
- Fix: none yet.
- Test: `tests/scenarios/links/search_misses_git_branch.py`, an expected failure
