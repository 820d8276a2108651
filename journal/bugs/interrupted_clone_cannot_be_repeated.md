# An interrupted clone cannot be repeated
- Status: open
- Scripts: `interrupted_clone_cannot_be_repeated`
- Finder: a model that tested checkouts
- Symptom: An interrupted `cdg clone` cannot be repeated.
- Cause: The directory is activated before its files are written, and an active directory is refused. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/worktree/interrupted_clone_cannot_be_repeated.py`, an expected failure
