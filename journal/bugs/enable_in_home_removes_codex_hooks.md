# `cdg enable` at `$HOME` removes the Codex hooks
- Status: open
- Scripts: `enable_in_home_removes_codex_hooks`
- Finder: a model that tested the clients and checkouts
- Symptom: `cdg enable` in a repository at `$HOME` removes the Codex hooks of every repository.
- Cause: `enable_repository` uninstalls the project's hooks after it installs the user's, and both are one file. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/worktree/enable_in_home_removes_codex_hooks.py`, an expected failure
