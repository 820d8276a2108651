# `cdg search --git-branch` misses the thread that created and committed to that branch
- Status: fixed
- Scripts: `search_misses_git_branch`
- Finder: a model that tested the links from edits to prompts
- Symptom: `cdg search --git-branch` misses the thread that created and committed to that branch.
- Cause: The index reads branch names from git records, and a git branch got its record only at its first edit.
- Fix: The first hook event on such a git branch writes a record that only names it.
- Test: `crates/cdg/tests/worktree/project_index.rs::search_finds_a_git_branch_on_which_a_thread_only_committed`
