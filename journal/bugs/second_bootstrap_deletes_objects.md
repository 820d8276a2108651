# A second cluster that is bootstrapped from the same secret deletes the first one's archived objects
- Status: fixed
- Kind: data loss
- Scripts: `second_bootstrap_deletes_objects`
- Finder: a model that tested the operator's tools
- Trigger: A rare combination. The same manifests and secret are installed elsewhere, as for a standby, and bootstrapped there. It runs for `deletion_delay_seconds`.
- Symptom: It deletes the object as garbage. The first cluster, whose disks are intact, can no longer serve the thread.
- Expected: The new cluster has a prefix of its own, or the bootstrap is refused.
- Cause: A bootstrap took the cluster ID and the restore ID of the secret, which are the prefix in the bucket.
- Elsewhere: `second_bootstrap_prunes_backups`. A copy of all nodes' disks has the same prefix (read).
- Fix: Each bootstrap [chooses a new cluster ID](../empty-volumes.md#the-identity-of-a-bootstrap), and with it another prefix. A copy of all disks of a cluster still has the prefix of its original.
- Test: the scenario
