# A power loss brought back a pruned generation
- Status: fixed
- Scripts: `power_loss_revives_pruned_backup`
- Finder: a model that tested disk faults
- Symptom: A generation with a deleted thread could be restored after `cdg backup` had pruned it.
- Cause: No directory was synced after the deletions.
- Fix: Each directory is synced after its deletions, that of the manifests first.
- Test: the scenario, because the Rust suite cannot inject a power loss here
- Scenario: keep
