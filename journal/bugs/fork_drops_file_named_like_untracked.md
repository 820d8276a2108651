# A merge silently dropped a fork's new file at the path of an older untracked file
- Status: fixed
- Scripts: `fork_drops_file_named_like_untracked`, `fork_records_private_file_after_absence`
- Finder: a model that tested the clients
- Symptom: The file was never recorded, and `cdg merge` gave no warning.
- Cause: A fork inherits the paths of its parent's older untracked files, and the merge did not report the files there.
- Fix: A file at such a path may be a copy of the private one, so it still waits for `cdg add`, and `cdg merge` names it. Not inheriting the paths of absent files was tried: a private file that had been moved away for a while was uploaded.
- Test: `tests/scenarios/worktree/fork_drops_file_named_like_untracked.py`
- Scenario: keep
