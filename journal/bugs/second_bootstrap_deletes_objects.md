# A second cluster that is bootstrapped from the same secret deletes the first one's archived objects
- Status: open
- Kind: data loss
- Known issue: A second cluster that is bootstrapped from the same secret deletes the first one's archived objects
- Scripts: `second_bootstrap_deletes_objects`
- Finder: a model that tested the operator's tools
- Trigger: A rare combination. The same manifests and secret are installed elsewhere, as for a standby, and bootstrapped there. It runs for `deletion_delay_seconds`.
- Symptom: It deletes the object as garbage. The first cluster, whose disks are intact, can no longer serve the thread.
- Expected: The new cluster has a prefix of its own, or the bootstrap is refused.
- Cause: crates/cdg-server/src/bootstrap.rs:57 creates a cluster with the secret's cluster ID and restore ID, which crates/cdg-server/src/archive/bucket.rs:57 uses as the prefix. Read.
- Elsewhere: `second_bootstrap_prunes_backups`. A copy of all nodes' disks has the same prefix (read).
- Fix: None yet.
- Test: the scenario, an expected failure
