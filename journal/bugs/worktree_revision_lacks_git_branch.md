# A worktree's name as a revision lacked the edits after its `git checkout -b`
- Status: fixed
- Scripts: `worktree_revision_lacks_git_branch`
- Finder: a model that tested the clients and checkouts
- Symptom: `cdg diff HEAD NAME`, `cdg show` and `cdg export git NAME` omitted edits that `cdg merge NAME` brought.
- Cause: Only the merge followed a fork to the branch that git had moved it to.
- Fix: Every revision does, except in that fork itself.
- Test: `crates/cdg/tests/worktree/nested_worktrees.rs::the_name_of_a_worktree_as_a_revision_follows_its_git_branch`
