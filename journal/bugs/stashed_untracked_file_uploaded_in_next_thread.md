# A stashed untracked file is uploaded in the next thread
- Status: open
- Scripts: `stashed_untracked_file_uploaded_in_next_thread`
- Finder: a model that tested the clients and checkouts
- Symptom: An older untracked file is uploaded if it was in a stash when the thread began.
- Cause: `note_preexisting_paths` lists only the files on disk, and does not inherit the previous thread's list. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/worktree/stashed_untracked_file_uploaded_in_next_thread.py`, an expected failure
