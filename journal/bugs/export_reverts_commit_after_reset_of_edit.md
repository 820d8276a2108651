# An export reverted a teammate's commit after a reset that also discarded an edit
- Status: fixed
- Scripts: none
- Finder: a model that ran random git commands before exports
- Symptom: After a cherry-pick from the target, an edit above its lines and `git reset --hard HEAD~`, `cdg export git` exited 0 and undid that commit.
- Cause: Git's write is several splices. After the first, which removed the edit, the file equalled the target's. No later write followed, so that content became the base.
- Fix: Only the last delta of a write by git gives a content of the file.
- Test: `crates/cdg/tests/worktree/exports.rs::a_reset_that_discards_an_edit_and_a_commit_is_not_exported`
