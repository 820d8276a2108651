# A guest's `git restore -p` and an edit deleted the owner's hunk
- Status: fixed
- Scripts: `guest_partial_restore_and_edit_delete_owner_work`
- Finder: a model that tested the clients
- Symptom: The guest discarded one of the owner's two hunks, and appended a line before a scan.
- Cause: Without a known command, a save with an edit of its own never counted as a discard.
- Fix: Its hunks that restore the commit count as git's if they undo a remote change that arrived since the last save, and the save is neither stale nor reported by an editor. Counting every such hunk was rejected, since removing a debug line and running `git diff` would leave the branch. Cost: so does the same deliberate save by a rename, near a git command.
- Test: the scenario of the same name
