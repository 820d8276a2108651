# A store that knows the old cluster takes its acknowledgement although it can reach the restored one
- Status: fixed
- Scripts: `known_store_stays_with_old_cluster`
- Finder: a model that reviewed the limits and the replaced tests
- Symptom: The old cluster had the messages of all 8 stores, each of which got an acknowledgement. The restored cluster had 3.
- Cause: Only a store's first session asks the other configured servers.
- Fix: Every session asks the configured servers that are not members, and refuses both clusters if a later restore runs, as [a new store](new_store_prefers_isolated_old_cluster.md) does. A test restore without `--drill` is a twin, and gets the same outcome. A list that has only members is remembered for 10 minutes, and by a running process, so the usual case sends no further request. A restore that is older than the store's token gives no status, but it names its restore ID when it refuses the token, and it refuses only after a read of shard 0. So that refusal proves a running later restore too.
- Test: the scenario, in both forms. The case `default` of `drill_refuses_newer_token` is the twin of `new_token`, and now expects the same refusal
