# Synced replicas name different uploaders
- Status: open
- Scripts: `replicas_disagree_on_uploader`
- Finder: a model that tested the documented limits
- Symptom: If two users upload copies of one store, before and after a restore, synced replicas name different uploaders.
- Cause: A cursor identifies deltas, not their uploaders, and a store whose cursor matches downloads nothing again.
- Fix: none yet. Resetting every store at a new timeline was tried and withdrawn: each store then downloads its whole thread after any forced recovery, and the simulator reports those resets as lost cursors. A cheap fix needs a hash of the uploaders in the cursor, which changes the log format.
- Test: `tests/scenarios/general/replicas_disagree_on_uploader.py`, an expected failure
