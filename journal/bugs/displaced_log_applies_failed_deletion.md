# A returning node applies a deletion that never committed, and erases later acknowledged deltas
- Status: fixed
- Kind: data loss
- Scripts: `displaced_log_applies_failed_deletion`
- Finder: a model that tested the storage fixes
- Symptom: The command exits 1. After a forced recovery on two current disks the thread is readable, and acknowledges new deltas. When the third machine returns, at any later time, the thread is deleted.
- Cause: 6a2eba61. `save_displaced_state` adds all unapplied entries to the copy, committed or not. `compare_thread` (cdg-host/src/displaced.rs) returns `Deletion` whatever the survivor has acknowledged since, and `upload_shard` calls `force_delete_thread`. Uncommitted redactions take the same path (read, not run). The forced deletion also skips the check for lost objects.
- Fix: The copy omits a deletion after the commit index of its node. A committed deletion still applies, like one that meets the later deltas of an offline replica. Comparing times was rejected: the catalog has the last activity only to within 60 s.
- Test: the scenario
