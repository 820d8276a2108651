# Synced replicas name different uploaders
- Status: fixed
- Scripts: `replicas_disagree_on_uploader`
- Finder: a model that tested the documented limits
- Symptom: If two users upload copies of one store, before and after a restore, synced replicas name different uploaders.
- Cause: A cursor identifies deltas, not their uploaders, and a store whose cursor matches downloads nothing again.
- Fix: A store that first meets a restored cluster clears its download cursor, and keeps its acknowledgements. The download then replaces each uploader by the log's. Cost: after a restore, each store downloads its thread's log once more, without the blobs that it has. A forced recovery keeps the log, so it causes no download; nor does a restore by 0.3, whose timeline looks the same. Resetting every store at each new timeline was tried first and withdrawn: the simulator reported the resets after forced recoveries as lost cursors. A hash of the uploaders in the cursor would avoid the download, but changes the log format.
- Test: the scenario `replicas_disagree_on_uploader`
