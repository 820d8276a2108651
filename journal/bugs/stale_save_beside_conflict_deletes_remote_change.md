# A stale save of the same lines deletes a remote change
- Status: open
- Kind: data loss
- Known issue: Saving an outdated buffer deletes a teammate's change, with the lines that it added there, if the save edits a line of each block that the teammate changed; the history keeps it
- Advice: Use `cdg lsp`
- Scripts: `stale_save_beside_conflict_deletes_remote_change`
- Finder: a model that checked the fixes of hooks
- Symptom: Both checkouts appended to a line, and the teammate inserted another below it. An outdated buffer with further edits of those lines deleted both changes.
- Cause: From reading the code: `is_intermediate` takes a save that replaces an old line of each remote hunk for a revision of the change.
- Fix: none attempted. A person who reloads the file and rewrites those lines saves the same bytes.
- Test: the scenario of the same name, an expected failure
