# After git rewrites a file, a stale save deletes a remote change
- Status: fixed
- Scripts: `stale_save_after_git_change`
- Finder: a model that reviewed the fixed bugs
- Symptom: After `git stash` and `git stash pop`, saving an edit from an outdated editor buffer deletes a teammate's change; the history keeps it.
- Cause: A change by git dropped the file's older versions, by which a stale save is recognized.
- Fix: They stay while the file has the remote changes that followed them. Otherwise they are shelved until the next edit. If git brings those changes back, the older texts are recorded again first, so that a stale edit of stashed text applies to its new characters. A first version dropped them when a scan took the result of an autostash for git's change and an edit, as it does when two timestamps are equal. Cost: up to two more git records for such a command.
- Test: `stale_saves::a_stale_save_keeps_a_merged_change_after_git_has_rewritten_the_file`
