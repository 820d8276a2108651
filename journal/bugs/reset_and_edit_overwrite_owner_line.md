# A guest's reset and edit overwrite the owner's line
- Status: open
- Scripts: `reset_and_edit_overwrite_owner_line`
- Finder: a model that checked fixes
- Symptom: If a guest discards a commit by `git reset --soft` and a stash or checkout, or by `--hard` and a later unstaging, and edits the restored line before a scan, the owner's line is overwritten; the history keeps it.
- Cause: A regression of the fix for `soft_reset_and_edit_detach_guest`. By reading, `drop_unwritten_resets` in `capture/git_changes.rs` ignores the call's other discarding commands, and an unstaged index entry has no time.
- Fix: none attempted.
- Test: `tests/scenarios/worktree/reset_and_edit_overwrite_owner_line.py`, an expected failure
