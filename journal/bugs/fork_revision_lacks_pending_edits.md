# A fork's branch as a revision lacks its saved files
- Status: fixed
- Scripts: `fork_revision_lacks_pending_edits`
- Finder: a model that tested clients
- Symptom: `cdg resolve --source FORK` and `cdg export git FORK` used earlier text.
- Cause: Only `cdg merge` scanned the directory of a named branch.
- Fix: Resolving a branch name records its directories first.
- Test: `crates/cdg/tests/worktree/git_merges.rs::the_revision_of_a_fork_has_its_pending_changes`
