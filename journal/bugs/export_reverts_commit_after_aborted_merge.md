# An export reverted a teammate's commit after an aborted merge
- Status: fixed
- Scripts: `export_reverts_commit_after_aborted_merge`
- Finder: a model that tested the clients
- Symptom: After `git merge --abort`, `cdg export git` exited 0, undid the teammate's edits and deleted their new file.
- Cause: Any content that a file once had, and that a commit of the target has, counted as the thread's own commit and became the base. That included content which git wrote and took away again.
- Fix: Of the contents that git wrote, only the latest can be such a base.
- Test: `crates/cdg/tests/worktree/exports.rs::an_aborted_merge_is_not_exported`
