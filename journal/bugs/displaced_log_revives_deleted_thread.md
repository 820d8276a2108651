# A returning node drops an acknowledged deletion, and uploads the deleted thread
- Status: fixed
- Kind: security
- Scripts: `displaced_log_revives_deleted_thread`
- Finder: a model that tested the last fixes of storage, restores, rotation and sign-on
- Symptom: `cdg threads delete` exits 0, and the two running nodes are killed. After a forced recovery on the third node and an empty disk, node 1 returns. The cluster becomes healthy and serves the thread. In `unknown` the recovered cluster never had it, and node 1 uploads it. That breaks X12. With 1 s or more before the crash the deletion stays. The build f474dcea passes. docs/internals/replication.md lists such deletions as dropped; no guide does.
- Cause: 6a77a342 drops each deletion after `log.committed`. `record_changes` stores the commit index only with the next entry, so a restarted node takes its last acknowledged entry for an uncommitted one. `write_copy` then keeps the deltas of that thread.
- Fix: The host acknowledges a deletion only after a further, empty entry has committed. That entry is proposed after the deletion is applied, so each replica that stores it also stores a commit index that covers the deletion. A deletion costs one more round trip and fsync.
- Rejected: Applying an uncertain deletion unless the survivor has later deltas. It would apply a failed deletion to an idle thread, and drop an acknowledged one of a thread that was used again (the case `continued`).
- Limits: By reading, not run: a host of 0.4 sends no further entry. A checkpoint stores only the applied index, so one that starts before a follower's fsync of the deletion loses the hint until the next entry.
- Test: the scenario
