# A guest's `git restore -p` and an edit deleted the owner's hunk
- Status: open
- Scripts: `guest_partial_restore_and_edit_delete_owner_work`
- Finder: a model that tested the clients
- Symptom: The guest discarded one of the owner's two hunks, and appended a line before a scan.
- Cause: Without a known command, a save with an edit of its own never counted as a discard.
- Fix: One attempt was undone. It took the hunks that restore the commit for git's, if they undid a remote change that had arrived since the last save. Deleting a teammate's debug line together with another edit, and then running `git diff`, leaves the same state and is more common; that guest left its branch (`deleted_debug_line_and_edit_detach_guest`).
- Test: the scenario of the same name, an expected failure
