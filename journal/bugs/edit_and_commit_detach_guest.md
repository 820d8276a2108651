# A guest's edit and commit move it off its branch
- Status: open
- Scripts: `edit_and_commit_detach_guest`
- Finder: a model that checked fixes
- Symptom: If a guest edits a teammate's new or moved file and commits before a scan, it leaves its branch with that edit, if `git reset --soft` follows or an older commit has that path.
- Cause: A regression. By reading, `drop_unwritten_resets` in `capture/git_changes.rs` counts a soft reset to a commit that lacks the file as its removal. The cause of `reused` is not diagnosed.
- Fix: none attempted.
- Test: `tests/scenarios/worktree/edit_and_commit_detach_guest.py`, an expected failure
