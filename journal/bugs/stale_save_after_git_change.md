# After git rewrites a file, a stale save deletes a remote change
- Status: fixed
- Scripts: `stale_save_after_git_change`
- Finder: a model that reviewed the fixed bugs
- Symptom: After `git stash` and `git stash pop`, saving an edit from an outdated editor buffer deletes a teammate's change; the history keeps it.
- Cause: A change by git dropped the file's older versions, by which a stale save is recognized.
- Fix: Git's change shelves them. If a later save lacks the remote change, and the recorded file has it, the older text is recorded again and becomes the base of the save. Two first versions failed: keeping the bases made the deletion of pulled lines look stale, and dropping them at the next edit lost them when a scan took an autostash for git's change and an edit. Cost: short text that is recorded again loses its cause.
- Test: `stale_saves::a_stale_save_keeps_a_merged_change_after_git_has_rewritten_the_file`
