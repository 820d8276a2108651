# A merge silently dropped a fork's new file at the path of an older untracked file
- Status: fixed
- Scripts: `fork_drops_file_named_like_untracked`
- Finder: a model that tested the clients
- Symptom: The file was never recorded, and `cdg merge` gave no warning.
- Cause: A fork inherited every path of its parent's older untracked files, also of deleted ones.
- Fix: It inherits only the paths of files that exist or may be stashed. A file at such a path may be a copy of the private one, so it still waits for `cdg add`, and `cdg merge` names it.
- Test: `tests/scenarios/worktree/fork_drops_file_named_like_untracked.py`
- Scenario: keep
