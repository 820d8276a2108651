# A backup without `--keep` deletes kept generations
- Status: fixed
- Scripts: `recovery_steps_prune_backups`
- Finder: a model that tested the operator's tools
- Symptom: With 30 generations kept, the last step of the disaster recovery, `cdg backup DIRECTORY`, deleted all but 7, including the restored one.
- Cause: `--keep` defaulted to 7, and the directory did not record its retention.
- Fix: The directory stores the last `--keep`, which is the default. One without that record keeps at least as many generations as it has.
- Test: the scenario `recovery_steps_prune_backups`
