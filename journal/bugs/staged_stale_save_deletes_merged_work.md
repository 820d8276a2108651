# A stale save that git adds deletes merged work
- Status: open
- Scripts: `staged_stale_save_deletes_merged_work`
- Finder: a model that tested the clients
- Symptom: A stale save by rename, followed by `git add` before a scan, deletes a fork's change, and guests leave the branch.
- Cause: The disk and git's index are the same as after `git restore`, an edit and `git add`.
- Fix: One attempt was undone. Taking a staged edit of an older base for a stale save made a guest's real `git restore` stay on the branch, so its edit reached the owner and the discarded work returned.
- Test: the scenario of the same name, an expected failure
