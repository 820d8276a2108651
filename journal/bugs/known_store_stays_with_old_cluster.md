# A store that knows the old cluster takes its acknowledgement although it can reach the restored one
- Status: open
- Kind: data loss
- Known issue: If old nodes return after a restore at new addresses, a store whose token is newer than the backup keeps taking their acknowledgements, without a notice, although `CDG_SERVER` also lists the running restored cluster. The store keeps the deltas, and uploads them again at its next sync with the restored cluster
- Advice: Stop and disable the old nodes before a restore, and remove them from `CDG_SERVER`
- Scripts: `known_store_stays_with_old_cluster`
- Finder: a model that reviewed the limits and the replaced tests
- Symptom: The old cluster had the messages of all 8 stores, each of which got an acknowledgement. The restored cluster had 3.
- Cause: Only a store's first session asks the other configured servers.
- Fix: Partial. Every session now asks the configured servers that are not members, and refuses both clusters if a later restore runs, as [a new store](new_store_prefers_isolated_old_cluster.md) does. A test restore without `--drill` is a twin, and gets the same outcome. A list that has only members is remembered for 10 minutes, and by a running process, so the usual case sends no further request. Open: the restore refuses a newer token, so it gives no status. It does name its restore ID first, which the check could use. That would change the case `default` of `drill_refuses_newer_token`.
- Test: the scenario; `new_token` is an expected failure
