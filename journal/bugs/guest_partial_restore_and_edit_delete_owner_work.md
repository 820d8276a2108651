# A guest's `git restore -p` and an edit deleted the owner's hunk
- Status: open
- Kind: data loss
- Known issue: If a guest runs `git restore -p` outside an agent's call, and edits the file before a scan, by a rename, within 20 ms, or with another git command, the owner loses the hunk too; the history keeps it
- Advice: Run `cdg status` before the edit
- Scripts: `guest_partial_restore_and_edit_delete_owner_work`
- Finder: a model that tested the clients
- Symptom: The guest discarded one of the owner's two hunks, and appended a line before a scan.
- Cause: Without a known command, a save with an edit of its own never counted as a discard.
- Fix: Partial. A file that was created between the start of the last git command and its release of the index lock, and written in place over 20 ms later, counts as restored by that command. Cost: a script's `sed -i` in the timer tick in which `git status` ends, and a later write in place, can look the same. A save by a rename or a later git command replaces those times. An earlier attempt without them was undone: it took the hunks that restore the commit for git's, if they undid a remote change. Deleting a teammate's debug line together with another edit, and then running `git diff`, leaves the same state and is more common (`deleted_debug_line_and_edit_detach_guest`).
- Test: the scenario of the same name, an expected failure with `status`
