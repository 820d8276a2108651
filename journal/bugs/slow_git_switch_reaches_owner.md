# A guest's `git switch` that takes over 30 s edits, adds and deletes the owner's files
- Status: fixed
- Kind: data loss
- Scripts: `slow_git_switch_reaches_owner`
- Finder: a model that tested checkouts
- Trigger: Plain use on a slow link. Both checkouts run `cdg watch`. The guest switches to another git branch, and a smudge filter, like an LFS download, takes 36 s.
- Symptom: The watcher records the half-written checkout as ordinary edits. The owner's `billing.py` is deleted, `app.py` gets the other branch's line, and `new.py` appears, with no hold or notice. Nothing undoes that when git finishes. Git and the history keep the old text.
- Expected: The guest moves to a branch of its own; the owner's files stay.
- Cause: An `index.lock` older than 30 s counted as that of a crashed command, and the watcher waited no longer. Hooks and commands postponed only removals.
- Fix: Git is running while a process has the lock open. Until then, no scan records a removal, or a file that was replaced since the lock was taken ([decision](../unfinished-changes.md)).
- Test: the scenario
