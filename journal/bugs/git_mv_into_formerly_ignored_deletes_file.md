# `git mv` under a removed ignore rule deleted the file elsewhere
- Status: fixed
- Scripts: `git_mv_into_formerly_ignored_deletes_file`
- Finder: a model that tested the clients
- Symptom: Only the removal was recorded. Guests and the export lost the file, with no warning.
- Cause: Tracked files that a rule matches came from `git ls-files --ignored`, which does not know the rules that cdg retains.
- Fix: Each tracked file that is not recorded yet is also matched against the retained rules.
- Test: `tests/scenarios/worktree/git_mv_into_formerly_ignored_deletes_file.py`
- Scenario: keep
