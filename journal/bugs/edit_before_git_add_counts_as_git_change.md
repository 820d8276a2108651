# An edit followed by `git add` counts as git's change, and detaches the guests
- Status: fixed
- Scripts: `edit_before_git_add_counts_as_git_change`
- Finder: a model that tested checkouts
- Symptom: An edit followed by `git add` counts as git's change, and detaches the guests.
- Cause: Any change of the index starts a search for a git source, which accepts `HEAD` if the saved file is closer to it.
- Fix: A file is an edit if a running call names it outside a git command, stages or commits, and runs no git command that writes files, and the reflog names none. A person's equal commands leave no such evidence, and can still count as git's. [Labels and holds](../git-labels.md) have since replaced this fix.
- Test: `crates/cdg/tests/worktree/git_discards.rs::a_discarded_hunk_of_the_guest_is_held_like_its_deletion`
