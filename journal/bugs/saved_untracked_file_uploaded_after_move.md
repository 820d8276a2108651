# A move uploads an older untracked file
- Status: open
- Scripts: `saved_untracked_file_uploaded_after_move`
- Finder: a model that tested the clients and checkouts
- Symptom: An untracked file that predates the thread is uploaded if it is saved and then moved.
- Cause: Moves are followed by inode, and the inodes of such files are collected only once. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/worktree/saved_untracked_file_uploaded_after_move.py`, an expected failure
