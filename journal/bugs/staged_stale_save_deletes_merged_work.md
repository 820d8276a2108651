# A stale save that git adds deletes merged work
- Status: open
- Kind: data loss
- Known issue: If git updates its index, an outdated editor buffer is then saved by a rename, and `git add` follows, all between two scans, a teammate's change is deleted as if by `git restore`; the history keeps it
- Advice: Keep `cdg watch` running
- Scripts: `staged_stale_save_deletes_merged_work`
- Finder: a model that tested the clients
- Symptom: A stale save by rename, followed by `git add` before a scan, deletes a fork's change, and guests leave the branch.
- Cause: The disk and git's index are the same as after `git restore`, an edit and `git add`.
- Fix: One attempt was undone. Taking a staged edit of an older base for a stale save made a guest's real `git restore` stay on the branch, so its edit reached the owner and the discarded work returned. The second is partial: each scan makes a hard link to git's index, whose change time then shows when git first replaced it. If that and the storing of the file's object followed the save, git has not restored the file. Without the second condition, seed 901851 took a staged file that `git checkout .` had restored for a stale save. If a command rewrote the index between the last scan and the save, and `git add` then replaced the file's entry, no evidence is left, and the bug remains.
- Test: `stale_saves::a_stale_save_by_rename_keeps_a_change_although_git_has_updated_its_index`; the scenario of the same name, which with `earlier_command` is an expected failure
