# One damaged file stops later backups
- Status: fixed
- Scripts: `damaged_manifest_stops_backups`
- Finder: a model that tested backups
- Symptom: A flipped bit in the newest manifest, or in a catalog page of 0.1, fails every later `cdg backup`. That manifest also fails the restore of an intact generation of 0.1.
- Cause: The backup, its pruning and the restore of a generation of 0.1 each required the newest manifest. The adoption of a directory of 0.1 required every catalog page.
- Fix: They use the newest intact manifest. A damaged one gives a warning, does not count for `--keep`, and keeps the pages that it names until it expires. A failed read or a later format is still an error, and so is a restore of the damaged generation. The logs of a shard replace its damaged catalog page as the sample; with no sample left, the directory is not adopted. No cost.
- Test: `crates/cdg-server/src/backup/writer.rs::damaged_manifest_does_not_count_as_a_kept_generation`, and the scenario `damaged_manifest_stops_backups`
- Scenario: keep
