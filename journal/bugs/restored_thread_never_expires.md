# Retention never deletes a restored thread that had an upload during the backup
- Status: fixed
- Kind: wrong answers
- Scripts: `restored_thread_never_expires`
- Finder: a model that tested the operator's tools
- Trigger: Plain use, then a restore. A thread gets an upload after the backup has copied its log, and its store does not sync after the restore, like a sandbox's.
- Symptom: In one run 24 of 68 threads remained after 15 periods. `cdg retention due` keeps listing them.
- Expected: Every idle thread is deleted within two sweeps.
- Cause: A backup copies the logs before the catalog and the sweeps. So the recorded size exceeded the log, retention needs equal sizes, and a load corrected only a smaller one.
- Elsewhere: `cdg threads` and `cdg usage` report that size, also for a thread whose whole log is absent (read).
- Fix: A host that loads a thread corrects a recorded size that differs from the log in either direction. Retention loads it, and deletes it in a later sweep. Until that load, listings show the larger size.
- Test: the scenario
