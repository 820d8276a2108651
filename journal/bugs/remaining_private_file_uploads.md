# Two kinds of move upload an older untracked file
- Status: fixed
- Scripts: `remaining_private_file_uploads`
- Finder: a model that checked fixes
- Symptom: An older untracked file is uploaded if it is moved into a subagent's git worktree, or if it is moved and saved by a rename while a recorded file is renamed too, with no scan between.
- Cause: Only forks inherit the inodes of older files, and git worktrees do not. A moved file with a new inode is not traced to its source if the same scan finds a recorded file removed.
- Fix: Admission lists every unnamed file that has no proof of being public, if a private file has disappeared since the previous full scan. A recorded file that moves in the same scan is proven by its inode.
- Test: the scenario of the same name, and `admission::a_moved_private_file_is_listed_until_it_is_named`
