# A guest's `git switch` that takes over 30 s edits, adds and deletes the owner's files
- Status: open
- Kind: data loss
- Known issue: A guest's `git switch` that takes over 30 s edits, adds and deletes the owner's files
- Scripts: `slow_git_switch_reaches_owner`
- Finder: a model that tested checkouts
- Trigger: Plain use on a slow link. Both checkouts run `cdg watch`. The guest switches to another git branch, and a smudge filter, like an LFS download, takes 36 s.
- Symptom: The watcher records the half-written checkout as ordinary edits. The owner's `billing.py` is deleted, `app.py` gets the other branch's line, and `new.py` appears, with no hold or notice. Nothing undoes that when git finishes. Git and the history keep the old text.
- Expected: The guest moves to a branch of its own; the owner's files stay.
- Cause: crates/cdg-worktree/src/git/snapshot.rs:23 takes an `index.lock` older than 30 s for a crashed command, although git still runs; watch/directory.rs:27 has the same limit. Read only.
- Elsewhere: probably a slow pull, a partial clone's fetch, and a suspend during any checkout. Ctrl-C after git has only removed a file also deleted the owner's file, once.
- Fix: None yet.
- Test: the scenario, an expected failure
