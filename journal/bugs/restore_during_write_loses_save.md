# A store that is restored in place during a write confirms that write, and loses it
- Status: fixed
- Kind: data loss
- Scripts: `restore_during_write_loses_save`
- Finder: a model that tested the core
- Symptom: `cp -a backup/. store` during a write's fsync. The write was confirmed after the copy, and every open then failed with "it lacks saved commits".
- Cause: The log was verified only before an append. The flush then raised the watermark of the restored store.
- Fix: The log is verified again after the fsync, before the watermark is raised. That costs a `stat`, a `pread` and a check of the link for each fsync.
- Test: the scenario
