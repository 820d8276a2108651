# A new store takes an abandoned cluster for the restored one
- Status: fixed
- Scripts: `new_store_accepts_abandoned_cluster`
- Finder: the model that ordered the restores; a model that checked that fix reproduced it
- Symptom: If a quorum of old nodes returns after a restore, it acknowledges the deltas of stores that have not synced with the restored cluster. That cluster lacks them until such a store syncs with it.
- Cause: Only a store that had seen the restored timeline could compare the two. The old nodes never learned of the restore, because its cluster secret differs.
- Fix: A refused peer handshake names the acceptor's restore, under a MAC of the cluster ID. A node exits if a later restore answers at the address of an active member. Costs: 64 bytes in a refused handshake, which 0.3 takes for a wrong proof; a drill at the address of a member stops the cluster. Limit: old nodes acknowledge until they have dialed that address, which they try every 50 ms. If they cannot reach it, or no address is reused, they have the same evidence as a cluster beside a drill, which must keep running; the [fault model](../../docs/guides/backup.md#disaster-recovery) requires that they are stopped. Rejected: asking every configured server delays each sync while one is down; restored nodes that stop the old ones would make every drill an outage. Still open: [`isolated_old_cluster_accepts_new_store`](isolated_old_cluster_accepts_new_store.md).
- Test: `crates/cdg-server/src/peer/handshake.rs::only_a_later_restore_of_the_same_cluster_is_a_successor`, and the scenario `new_store_accepts_abandoned_cluster`. That scenario required the old nodes to become writable; now they may also exit.
- Scenario: keep
