# A rename that git stashes and restores before a scan becomes a copy
- Status: open
- Kind: other
- Known issue: If `git stash -u` and `git stash pop` follow a rename before any scan, a teammate's concurrent edit does not follow the file. The old path returns with that edit, as a conflict, beside the new one
- Advice: Run `cdg status` after the rename, or move the edit and remove the old file
- Scripts: `stashed_rename_becomes_copy`
- Finder: a model that reviewed the limits and the replaced tests
- Symptom: Both paths have the file's 30 lines, and only the old one has the teammate's.
- Cause: Only the tracked path is labelled as git's, so the untracked one is recorded as a new file.
- Fix: None yet. The contents are equal and the old path is empty, so this is no twin of a copy. `Ledger::accept_stashed_renames` of the random workflows allows the doubled lines, and must go with this bug.
- Test: the scenario, an expected failure
