# After a second `cdg cluster bootstrap`, backups of the empty cluster prune every real generation
- Status: fixed
- Kind: data loss
- Scripts: `second_bootstrap_prunes_backups`
- Finder: a model that tested the operator's tools
- Trigger: A rare combination. Every volume is lost, the bootstrap runs again although the guide warns of that, and the nightly backup continues.
- Symptom: Seven runs succeed without a warning. The oldest remaining generation has no thread.
- Expected: The run fails, as against any other cluster, or the bootstrap is refused.
- Cause: A bootstrap took the cluster ID and the restore ID of the secret, which identify the owner of a backup directory.
- Elsewhere: `second_bootstrap_deletes_objects`.
- Fix: Each bootstrap [chooses a new cluster ID](../empty-volumes.md#the-identity-of-a-bootstrap), which the backup directory refuses.
- Test: the scenario
