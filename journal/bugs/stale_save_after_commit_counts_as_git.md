# After a commit, a stale save counted as git's change
- Status: fixed
- Scripts: `stale_save_after_commit_counts_as_git`
- Finder: a model that tested the clients
- Symptom: The owner committed a teammate's line, and saved an outdated buffer by a rename. The line was deleted, and the guest left the branch. `git status` or `git add` of another file had the same effect.
- Cause: Any change of git's index let a replaced file count as restored by git and then edited.
- Fix: If the file's entry in git's index predates the last scan, or has the recorded content, git has not written it. An older base that is at least as close as git's content then makes it an ordinary stale save. `git restore --source` leaves the index unchanged, so without hooks it and an edit can count as a stale save, which keeps the discarded change.
- Test: the scenario of the same name
