# A waiting pod starts on a restore that is still being copied, and the restored cluster stays unavailable
- Status: open
- Kind: crashes and hangs
- Known issue: A waiting pod starts on a restore that is still being copied, and the restored cluster stays unavailable
- Scripts: `waiting_pod_starts_on_partial_restore`
- Finder: a model that tested the operator's tools
- Trigger: After the loss of all volumes, restore a backup, replace the secret, and copy each directory into its waiting pod, as `kubectl cp` does. The copy takes over 0.5 s. The guide does not say to stop the pods.
- Symptom: The first pod starts at the first copied file, and quarantines the directory. The others see a running peer, and start empty before their copies arrive. No shard has a host, and no process exits. In one further run, restarting all pods after the copies ended the outage.
- Expected: The cluster starts with the backup's data.
- Cause: `has_data` (crates/cdg-server/src/bootstrap.rs:29) is true for any directory entry, and crates/cdg/src/cluster/serve.rs polls it every 500 ms. Confirmed by the log.
- Elsewhere: status then says, falsely, that the answering node "supports only version 3".
- Fix: None yet.
- Test: the scenario, an expected failure
