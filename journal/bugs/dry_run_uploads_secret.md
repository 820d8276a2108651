# `cdg redact` uploads the secret first, and erases nothing if that fails
- Status: fixed
- Scripts: `dry_run_uploads_secret`, `redact_requires_sync`, `redact_fails_with_low_disk`
- Finder: a model that tested secrets, and one that tested the cluster
- Symptom: A dry run uploaded a local secret. Offline, on a deleted thread or with low disk space on the nodes, nothing was erased.
- Cause: A two-way sync was the precondition of the search.
- Fix: The command downloads without uploading, erases in every local thread whatever the outcome, then syncs, and searches again if that has brought new deltas. It does not wait for saves that the host refuses. After a restore of the cluster, a dry run searches only the local copy until the thread has synced, and says so.
- Test: `crates/cdg/tests/worktree/secrets/erasure.rs::a_dry_run_uploads_nothing`, `an_unreachable_cluster_does_not_prevent_the_local_erasure`, `a_deleted_thread_does_not_prevent_the_erasure`
- Scenario: keep (`redact_fails_with_low_disk`)
