# An agent's edit that the same call commits is attributed to git, as `exact`, unless the reflog says "commit:"
- Status: fixed
- Scripts: `commit_without_reflog_entry`
- Finder: a model that tested git and operating system settings
- Symptom: An agent's edit that the same call commits is attributed to git, as `exact`, unless the reflog says "commit:".
- Cause: `parse_movements` takes a missing reflog, and every entry except three prefixes, for a checkout.
- Fix: A file is an edit if a running call names it outside a git command, stages or commits, and runs no git command that writes files, and the reflog names none. A person's equal commands leave no such evidence, and can still count as git's.
- Test: `crates/cdg/tests/worktree/git_discards.rs::an_edit_keeps_the_call_that_also_commits_or_stashes_it`
