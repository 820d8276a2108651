# A guest's `git clean` on a `noatime` mount removes the owner's file
- Status: fixed
- Scripts: `git_clean_on_noatime_reaches_owner`
- Finder: a model that compared the documents with each other
- Symptom: On a `noatime` mount, a person's `git clean` of a file that only this checkout has changed removes it in every checkout; the history keeps it.
- Cause: A person's `git clean` leaves only access times. Without them, such a removal counts as `rm`.
- Fix: `git clean -fd` and `rm notes.txt` are twins, and cdg no longer reads access times. While another directory follows the branch, the removal of an uncommitted file is held.
- Test: the scenario of the same name, which runs both twins
