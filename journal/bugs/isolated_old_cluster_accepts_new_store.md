# Old nodes that cannot reach the restored cluster acknowledge new stores
- Status: open
- Kind: data loss
- Summary: Old nodes that cannot reach the restored cluster acknowledge deltas, which are lost with their store
- Known issue: If old nodes return after a restore and reach no restored node at a member's address, they acknowledge the deltas of a store that has not synced since and reaches no restored node either. The store keeps them, and uploads them again at its next sync with the restored cluster
- Advice: Stop and disable the old nodes before a restore
- Scripts: `isolated_old_cluster_accepts_new_store`
- Finder: the model that fixed the wider bug; a model that listed the known issues reproduced it
- Symptom: A quorum of old nodes returned after a restore at new addresses. A new store whose `CDG_SERVER` listed both clusters got an acknowledgement from them, and the restored cluster lacked its message.
- Cause: Old nodes learn of a restore only from a restored node at the address of one of their members, and a new store has no timeline to compare. The fix of [the wider bug](new_store_accepts_abandoned_cluster.md) left this trigger.
- Fix: None yet. The nodes cannot refuse. Take two executions: in one, all nodes are paused and resume; in the other, the operator also restores a backup at other addresses meanwhile, and those nodes are down or unreachable. A restore reads only the backup and the operator's directory, so the old nodes and a new store have the same disks and receive the same packets in both. In the first they must acknowledge, because a cluster recovers from a pause without an operator. So they do in the second. Asking every configured server changes nothing while the restored ones are down. Only a witness outside the cluster could tell them apart, and the fault model instead requires that old nodes are stopped.
- Considered: None of these was built. A record of the restore in the bucket fences only clusters that have one, and only if each acknowledgement depends on a recent read of it, so an outage of the bucket would stop all writes. A marker in the old node directories reaches only the disks that the operator can reach, and those nodes can as well be stopped. The [upload of a displaced shard](../displaced-shards.md) would keep the deltas, which stay on the old disks; but an old node has no token of the restored cluster, and a restore may be meant to drop them. So that needs an operator's command, which is the next thing to try.
- Second attempt: No fix was found, and nothing was built. The deltas of a deleted store exist only on the old disks, and by the argument above no message reaches those from the restored cluster. A client could demand an answer from each configured server before its first upload, but a new store would then fail beside any dead node, against A3. So only an operator can move the deltas, and that command would be a new feature.
- Test: The case `sandbox` deletes the store, and is the expected failure. The scenario of the same name runs both executions, and checks that the restored cluster gets the delta. `new_store_syncs_with_drill` covers drills, which now refuse such stores.
- Review: A later review reopened it, because the store of a sandbox is gone before its next sync. It was first accepted by a model that did not write it: only while no restored node is reachable from the store either. Both executions then give equal disks and packets, both run, and the store keeps its deltas; a store that is deleted before its next sync loses them. A store that can reach the restored cluster has more evidence, so that part is [a separate bug](new_store_prefers_isolated_old_cluster.md). A second review found the same for [a store that knows the old cluster](known_store_stays_with_old_cluster.md).
