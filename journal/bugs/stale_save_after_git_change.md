# After git rewrites a file, a stale save deletes a remote change
- Status: open
- Scripts: `stale_save_after_git_change`
- Finder: a model that reviewed the fixed bugs
- Symptom: After `git stash` and `git stash pop`, saving an edit from an outdated editor buffer deletes a teammate's change; the history keeps it.
- Cause: A change by git drops the file's older versions, by which a stale save is recognized. The fix of [stale_save_after_shell_edit_deletes_remote_change](stale_save_after_shell_edit_deletes_remote_change.md) left this case.
- Fix: none attempted.
- Test: `tests/scenarios/worktree/stale_save_after_git_change.py`, an expected failure
