# `git apply` omits or rejects the binary, Latin-1 and symlink changes of `cdg diff`
- Status: open
- Scripts: `diff_does_not_apply`
- Finder: a model that tested checkouts
- Symptom: `git apply` omits or rejects the binary, Latin-1 and symlink changes of `cdg diff`.
- Cause: The patch has no binary data or `index` line, and prints a change of type as a change of mode. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/worktree/diff_does_not_apply.py`, an expected failure
