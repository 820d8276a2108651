# An older untracked file is uploaded after a move to a sibling worktree
- Status: fixed
- Scripts: `move_to_sibling_worktree_uploads_file`
- Finder: a model that checked fixes
- Symptom: Once an agent's edit had given the worktree a thread, that thread recorded the moved file.
- Cause: A regression of the fix for `edit_in_other_directory_unlinked`: the new thread did not know the file's inode.
- Fix: The worktree inherits the inodes of the agent's directory.
- Test: the scenario `move_to_sibling_worktree_uploads_file`
