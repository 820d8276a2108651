# After `git switch -c`, `cdg diff` lacks the earlier edits
- Status: fixed
- Scripts: `diff_omits_edits_before_git_branch`
- Finder: a model that tested checkouts
- Symptom: The patch had only the edits after the switch.
- Cause: It started at any fork marker of the current branch.
- Fix: The branches that the directory's git commands led to are skipped.
- Test: `crates/cdg/tests/worktree/commands.rs::a_diff_covers_the_edits_before_a_new_git_branch`
