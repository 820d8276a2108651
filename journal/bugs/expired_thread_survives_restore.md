# A thread that expires during a backup stays on the restored cluster for good, unlisted
- Status: fixed
- Kind: security
- Scripts: `expired_thread_survives_restore`
- Finder: a model that tested the operator's tools
- Trigger: Plain use, then a restore. Retention deletes a thread after a backup has copied its log, and before it copies the catalog.
- Symptom: The restored cluster says that it was deleted, and `cdg_pending_erasures` is 0. Its prompt is still stored, and is in a new backup. No listing names it. Repeating `cdg threads delete` with its name erases it.
- Expected: The thread returns and expires again, or its content is absent.
- Cause: A backup copies the logs before the catalog and the sweeps. So a generation had a log beside the marker of its deletion, which hid it from sweeps.
- Elsewhere: The keys of its archived objects stay too, and `cdg redact --text` lists threads by the same catalog (read).
- Fix: The restore [corrects each shard](../restored-state.md#one-consistent-shard): it drops all keys of a thread whose catalog record is a deletion.
- Test: the scenario
