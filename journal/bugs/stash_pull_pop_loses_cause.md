# `git stash && git pull && git stash pop` gives an unscanned edit to git
- Status: fixed
- Scripts: `stash_pull_pop_loses_cause`
- Finder: a model that tested the links from edits to prompts
- Symptom: `git stash && git pull && git stash pop` gives an unscanned edit to git.
- Cause: A popped stash is recognized only if its reset is the last movement of `HEAD`.
- Fix: The reset of a stash counts anywhere in the last sequence of checkouts, and the popped tree is compared with the final commit.
- Test: `crates/cdg/tests/worktree/git_discards.rs::an_edit_keeps_the_call_that_also_commits_or_stashes_it`
