# `cdg resume` writes the clone's uncommitted changes to the teammate's branch, which edits and deletes the teammate's files
- Status: fixed
- Kind: data loss
- Scripts: `resume_shares_uncommitted_changes`, `resume_with_taken_name_joins_source`
- Finder: a model that tested checkouts
- Trigger: Run `cdg resume THREAD .` in a git clone that has an uncommitted edit and a removed file. Both people run `cdg sync`.
- Symptom: Without a merge, hold or warning, the teammate's `billing.py` is deleted and `app.py` gets the debug line. If both changed one line, the teammate's file gets `compute(444333)` and a conflict. The history keeps the old text.
- Expected: The changes are only on the new branch, or the command refuses.
- Cause: `cdg resume` cloned the source branch, which recorded the disk there, and only then forked.
- Fix: The new branch is created first, and the directory joins it as its owner, before any scan ([decision](../thread-boundary.md)).
- Test: the scenario
