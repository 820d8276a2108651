# A scan that has started before `cdg redact --allow` erases the text in later uploads
- Status: fixed
- Kind: data loss
- Scripts: `running_scan_erases_allowed_text`
- Finder: a model that traced an intermittent failure of `a_replica_returns_the_removal_of_a_fingerprint_that_the_backup_holds`
- Symptom: A message that is uploaded after `--allow` gets placeholders. After a restore, which restarts the sweep while a replica returns the removal, that test failed in 3 of 24 runs.
- Cause: A scan's task has the fingerprints from before its download, which may include later uploads.
- Fix: A worker that has found a text reads the fingerprints again, and skips the removed ones. Such a scan writes no checkpoint, whose digest would cover the text if it is redacted again. The test then passed 96 of 96 runs. Cost: one or two requests for each thread with a match.
- Test: the scenario
