# A new store takes an abandoned cluster for the restored one
- Status: open
- Scripts: `new_store_accepts_abandoned_cluster`
- Finder: the model that ordered the restores; a model that checked that fix reproduced it
- Symptom: If a quorum of old nodes returns after a restore, it acknowledges the deltas of stores that have not synced with the restored cluster. That cluster lacks them until such a store syncs with it.
- Cause: Only a store that has seen the restored timeline can compare the two. The old nodes never learn of the restore, because its cluster secret differs.
- Fix: none yet. Asking every configured server would delay each sync while one is down, and would not help a client that reaches only old nodes.
- Test: `tests/scenarios/operations/new_store_accepts_abandoned_cluster.py`, an expected failure
