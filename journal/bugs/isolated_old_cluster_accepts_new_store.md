# Old nodes that cannot reach the restored cluster acknowledge new stores
- Status: open
- Scripts: `isolated_old_cluster_accepts_new_store`
- Finder: the model that fixed the wider bug; a model that listed the known issues reproduced it
- Symptom: A quorum of old nodes returned after a restore at new addresses. A new store whose `CDG_SERVER` listed both clusters got an acknowledgement from them, and the restored cluster lacked its message.
- Cause: Old nodes learn of a restore only from a restored node at the address of one of their members, and a new store has no timeline to compare. The fix of [the wider bug](new_store_accepts_abandoned_cluster.md) left this trigger.
- Fix: none yet. Such nodes have the same evidence as a cluster beside a drill, which must keep running. Asking every configured server was rejected, because it delays each sync while one is down.
- Test: `tests/scenarios/operations/isolated_old_cluster_accepts_new_store.py`, an expected failure
