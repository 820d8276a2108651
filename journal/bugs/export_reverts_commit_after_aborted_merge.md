# An export reverted a teammate's commit after an aborted merge
- Status: fixed
- Scripts: `export_reverts_commit_after_aborted_merge`, `export_reverts_after_resolved_abort`, `export_reverts_commit_after_undone_pull`, `export_keeps_line_of_cherry_pick`
- Finder: a model that tested the clients
- Symptom: After `git merge --abort`, `cdg export git` exited 0, undid the teammate's edits and deleted their new file.
- Cause: Any content that a file once had, and that a commit of the target has, counted as the thread's own commit and became the base. That included content which git wrote and took away again.
- Fix: A content between two changes by git is no base, unless the history of the later `HEAD` has it, or [git has undone none of it](export_keeps_amended_line.md). Requiring one `HEAD` for both changes missed a `git reset`. Accepting only git's latest content was tried first: a model that checked it found that it missed a resolved conflict, and dropped deletions after a cherry-pick.
- Test: `crates/cdg/tests/worktree/exports.rs::an_aborted_merge_is_not_exported`
