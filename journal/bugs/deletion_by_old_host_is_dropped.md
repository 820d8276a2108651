# A returning node drops a deletion that a host of 0.4 has acknowledged
- Status: open
- Kind: security
- Summary: A thread that a host of 0.4 deleted just before a crash returns after a forced recovery, if the returning node is upgraded
- Known issue: A thread that a host of release 0.4 deleted just before a crash can return after a forced recovery from an old disk, during or after an upgrade
- Advice: After such a recovery, repeat the deletions of the last seconds before the crash, with `--force`
- Scripts: `deletion_by_old_host_is_dropped`
- Finder: a model that tested the fixes of deletions, `--allow` and damage marks
- Symptom: `cdg threads delete` exits 0 during a rolling upgrade, and both running nodes crash. After a forced recovery, the upgraded follower returns and uploads the thread, which the cluster then serves. That breaks X12. It also occurs before 3d268bf2.
- Cause: [That fix](displaced_log_revives_deleted_thread.md) relies on a further entry, which a host of 0.4 does not propose. `write_copy` (crates/cdg-node/src/displaced.rs) still drops each deletion after the stored commit index.
- Fix: None yet. The client could follow a deletion with another write to the shard before it reports success.
- Test: the scenario, an expected failure
