# Retention never deletes a restored thread that had an upload during the backup
- Status: open
- Kind: wrong answers
- Known issue: Retention never deletes a restored thread that had an upload during the backup
- Scripts: `restored_thread_never_expires`
- Finder: a model that tested the operator's tools
- Trigger: Plain use, then a restore. A thread gets an upload after the backup has copied its log, and its store does not sync after the restore, like a sandbox's.
- Symptom: In one run 24 of 68 threads remained after 15 periods. `cdg retention due` keeps listing them.
- Expected: Every idle thread is deleted within two sweeps.
- Cause: crates/cdg-server/src/backup/writer.rs:240 copies the catalog later, so its size exceeds the log's. crates/cdg-host/src/retention/sweeper.rs:172 needs equal sizes, and crates/cdg-host/src/shard_host/lifecycle.rs:100 corrects only a smaller one. Read.
- Elsewhere: `cdg threads` and `cdg usage` report that size, also for a thread whose whole log is absent (read).
- Fix: None yet.
- Test: the scenario, an expected failure
