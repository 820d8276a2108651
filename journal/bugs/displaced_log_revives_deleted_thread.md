# A returning node drops an acknowledged deletion, and uploads the deleted thread
- Status: open
- Kind: security
- Summary: A node that crashed just after an acknowledged deletion drops it after a forced recovery, and uploads the thread if the cluster lacks it
- Known issue: A thread that was deleted just before a crash can return after a forced recovery from an old disk
- Advice: After a forced recovery, repeat the deletions of the last seconds before the crash, with `--force`
- Scripts: `displaced_log_revives_deleted_thread`
- Finder: a model that tested the last fixes of storage, restores, rotation and sign-on
- Symptom: `cdg threads delete` exits 0, and the two running nodes are killed. After a forced recovery on the third node and an empty disk, node 1 returns. The cluster becomes healthy and serves the thread. In `unknown` the recovered cluster never had it, and node 1 uploads it. That breaks X12. With 1 s or more before the crash the deletion stays. The build f474dcea passes. docs/internals/replication.md lists such deletions as dropped; no guide does.
- Cause: 6a77a342 drops each deletion after `log.committed`. `record_changes` stores the commit index only with the next entry, so a restarted node takes its last acknowledged entry for an uncommitted one. `write_copy` then keeps the deltas of that thread.
- Fix: None yet. Apply an uncertain deletion unless the surviving history has deltas of the thread that the copy lacks. At least, do not upload such a thread, and log its name.
- Test: the scenario, an expected failure
