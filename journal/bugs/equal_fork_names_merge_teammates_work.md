# `cdg merge NAME` merges a teammate's fork of that name
- Status: fixed
- Scripts: `equal_fork_names_merge_teammates_work`
- Finder: a model that tested clients
- Symptom: A teammate's unmerged removal reached `main`, and a file of the user's own subagent did not.
- Cause: Equal names are one branch, and forks are named after their directories.
- Fix: A fork leaves a branch that another directory has created too, as a git checkout did. The merge moves this repository's fork first, and takes its new branch.
- Test: `crates/cdg/tests/worktree/git_merges.rs::the_fork_of_a_teammate_is_not_merged_because_it_has_the_same_name`
