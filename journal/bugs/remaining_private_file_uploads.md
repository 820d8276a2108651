# Two kinds of move upload an older untracked file
- Status: open
- Kind: security
- Known issue: An older untracked file is uploaded if it is moved and saved by a rename while a recorded file is renamed too or beside over 1,000 unrecorded files, with no scan between
- Advice: Ignore private files in git
- Scripts: `remaining_private_file_uploads`
- Finder: a model that checked fixes
- Symptom: An older untracked file is uploaded if it is moved into a subagent's git worktree, or if it is moved and saved by a rename while a recorded file is renamed too, with no scan between.
- Cause: Only forks inherit the inodes of older files, and git worktrees do not. A moved file with a new inode is not traced to its source if the same scan finds a recorded file removed.
- Fix: none for `renames`. The variants `nested`, `fork` and `worktree` are fixed: a git worktree inherits the inodes as a fork does.
- Test: `tests/scenarios/secrets/remaining_private_file_uploads.py`, an expected failure
