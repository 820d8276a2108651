# A power loss after `cdg backup` brings back the pruned generation, with its erased data
- Status: open
- Scripts: `power_loss_revives_pruned_backup`
- Finder: a model that tested disk faults
- Symptom: A power loss after `cdg backup` brings back the pruned generation, with its erased data.
- Cause: `prune_generations` syncs no directory after its unlinks. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/disks/power_loss_revives_pruned_backup.py`, an expected failure
