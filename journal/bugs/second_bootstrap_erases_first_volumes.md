# After a second bootstrap, each original volume that is attached again erases its data
- Status: fixed
- Kind: data loss
- Scripts: `second_bootstrap_erases_first_volumes`
- Finder: a model that tested the operator's tools
- Trigger: An operator's mistake. The pods get empty volumes, as after a changed claim name, and `cdg cluster bootstrap` runs again, which the guide advises against but the command accepts. The intact original volumes are then attached again, one pod at a time.
- Symptom: Each pod erases its shards, copies the empty cluster and becomes ready. Afterwards no volume has the acknowledged message.
- Expected: A pod refuses that volume, or at least keeps its data.
- Cause: A bootstrap took the cluster ID and the restore ID of the secret, so a first volume took the second cluster for a later history of its own.
- Elsewhere: `second_bootstrap_prunes_backups`.
- Fix: Each bootstrap [chooses a new cluster ID](../empty-volumes.md#the-identity-of-a-bootstrap), so the nodes of the two clusters discard each other's packets.
- Test: the scenario
