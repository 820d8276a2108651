# A rename that git stashes and restores before a scan becomes a copy
- Status: fixed
- Scripts: `stashed_rename_becomes_copy`
- Finder: a model that reviewed the limits and the replaced tests
- Symptom: Both paths have the file's 30 lines, and only the old one has the teammate's.
- Cause: Only the tracked path is labelled as git's, so the untracked one is recorded as a new file.
- Fix: A removal that a new stash has, and that the last merge repeats, is the user's and gets no label, so the rename is paired by its content. A stashed file with a recorded file's content is public. The ledger's allowance is deleted.
- Test: the scenario
