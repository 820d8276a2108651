# An export hid a conflict, and restored a reverted commit
- Status: fixed
- Scripts: `export_undoes_upstream_revert`
- Finder: a model that tested checkouts
- Symptom: Exit status 0, and the reverted line was back.
- Cause: After a conflict at the common commit, the merge was repeated with the import as its base.
- Fix: Each path has one base. A committed version replaces the common commit as the base only if the thread had it after it reached that commit.
- Test: `crates/cdg/tests/worktree/exports.rs::an_edit_beside_a_reverted_commit_is_a_conflict`
