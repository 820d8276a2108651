# A pod that has waited since before the restore still starts on a partial copy
- Status: fixed
- Kind: crashes and hangs
- Scripts: `earlier_pod_starts_on_partial_restore`
- Finder: a model that tested the storage fixes
- Symptom: This is the usual order after the loss of all volumes, and the guide names no restart. The cluster stays unhealthy, and the thread is unreadable.
- Cause: `run_node` (cdg/src/cluster/serve.rs) reads `restored_bytes` once, before `wait_for_cluster`. With the earlier secret it is `None`, so `prepare_start` accepts any data, although it loads the new `cdg.toml`.
- Fix: A waiting node reads the secret in each attempt, and waits while its volume is from another restore.
- Test: the scenario
