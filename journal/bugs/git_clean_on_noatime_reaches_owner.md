# A guest's `git clean` on a `noatime` mount removes the owner's file
- Status: open
- Kind: data loss
- Known issue: On a `noatime` mount, a person's `git clean` of a file that only this checkout has changed removes it in every checkout; the history keeps it
- Advice: Mount with `relatime`
- Scripts: `git_clean_on_noatime_reaches_owner`
- Finder: a model that compared the documents with each other
- Symptom: On a `noatime` mount, a person's `git clean` of a file that only this checkout has changed removes it in every checkout; the history keeps it.
- Cause: A person's `git clean` leaves only access times. Without them, such a removal counts as `rm`.
- Fix: None is possible from the disk. `git clean -fd` and `rm notes.txt` each make one `unlink`, and change nothing in `.git` but access times. They need opposite answers: counting the removal as git's would separate the checkouts at every `rm` of a new file.
- Test: `tests/scenarios/worktree/git_clean_on_noatime_reaches_owner.py`, an expected failure
