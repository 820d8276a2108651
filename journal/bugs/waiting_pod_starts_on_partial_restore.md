# A waiting pod starts on a restore that is still being copied, and the restored cluster stays unavailable
- Status: fixed
- Kind: crashes and hangs
- Scripts: `waiting_pod_starts_on_partial_restore`
- Finder: a model that tested the operator's tools
- Trigger: After the loss of all volumes, restore a backup, replace the secret, and copy each directory into its waiting pod, as `kubectl cp` does. The copy takes over 0.5 s. The guide does not say to stop the pods.
- Symptom: The first pod starts at the first copied file, and quarantines the directory. The others see a running peer, and start empty before their copies arrive. No shard has a host, and no process exits. In one further run, restarting all pods after the copies ended the outage.
- Expected: The cluster starts with the backup's data.
- Cause: Any entry of the data directory counted as data, and any running peer as a source.
- Elsewhere: status then says, falsely, that the answering node "supports only version 3".
- Fix: The cluster directory of a restore has the size of each node's data, and a node's first start waits for that size. An empty restored node starts from a peer only if that peer knows an earlier process of it.
- Test: the scenario
