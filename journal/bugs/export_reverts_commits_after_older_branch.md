# After a switch to an older git branch, an export reverted teammates' commits
- Status: fixed
- Scripts: `export_reverts_commits_after_older_branch`
- Finder: a model that tested checkouts
- Symptom: The commit deleted a teammate's file and reverted a line.
- Cause: A common commit older than the import was discarded, so git's change counted as the thread's work.
- Fix: The base is the latest ancestor of the thread's last commit that the target or the start has. An earlier export is rebased onto it. Without a common ancestor, both candidates must give one result. If the target repository lacks the thread's last commit, the latest one that it has still stands for it.
- Test: `crates/cdg/tests/worktree/exports.rs::moving_to_an_older_commit_is_not_exported`, `crates/cdg/tests/worktree/exports.rs::moving_to_an_unrelated_commit_is_a_conflict`
