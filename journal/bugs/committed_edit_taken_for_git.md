# `sed -i ... && git commit` back to an earlier value is linked to the old prompt, as `exact`
- Status: fixed
- Scripts: `committed_edit_taken_for_git`
- Finder: a model that tested the links from edits to prompts
- Symptom: `sed -i ... && git commit` back to an earlier value is linked to the old prompt, as `exact`.
- Cause: `find_sources` accepts the equal blob of an old commit because the commit has updated the index.
- Fix: A file is an edit if a running call names it outside a git command, stages or commits, and runs no git command that writes files, and the reflog names none. A person's equal commands leave no such evidence, and can still count as git's.
- Test: `crates/cdg/tests/worktree/git_discards.rs::an_edit_keeps_the_call_that_also_commits_or_stashes_it`
