# One damaged file stops later backups
- Status: open
- Scripts: `damaged_manifest_stops_backups`
- Finder: a model that tested backups
- Symptom: A flipped bit in the newest manifest, or in a catalog page of 0.1, fails every later `cdg backup`. That manifest also fails the restore of an intact generation of 0.1.
- Cause: From reading: `Repository::read_last_generation`, `Backup::open` and `list_sample_keys` have no fallback.
- Fix: Not attempted.
- Test: the scenario `damaged_manifest_stops_backups`, an expected failure
