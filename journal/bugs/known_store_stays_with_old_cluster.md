# A store that knows the old cluster takes its acknowledgement although it can reach the restored one
- Status: open
- Kind: data loss
- Known issue: If old nodes return after a restore at new addresses, a store that has synced with them keeps taking their acknowledgements, without a notice, although `CDG_SERVER` also lists the running restored cluster. The store keeps the deltas, and uploads them again at its next sync with the restored cluster
- Advice: Stop and disable the old nodes before a restore, and remove them from `CDG_SERVER`
- Scripts: `known_store_stays_with_old_cluster`
- Finder: a model that reviewed the limits and the replaced tests
- Symptom: The old cluster had the messages of all 8 stores, each of which got an acknowledgement. The restored cluster had 3.
- Cause: Only a store's first session asks the other configured servers.
- Fix: None yet. [The proof for an unreachable restored cluster](isolated_old_cluster_accepts_new_store.md) does not apply, because a configured server reports the restore. A test restore without `--drill` is a twin, but that shows only that the store cannot choose. [A new store](new_store_prefers_isolated_old_cluster.md) refuses both twins, which is visible and loses nothing. That outcome would change the case `default` of `drill_refuses_newer_token`.
- Test: the scenario, an expected failure
