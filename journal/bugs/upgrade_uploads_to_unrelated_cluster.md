# An upgraded repository uploaded to an unrelated cluster
- Status: fixed
- Scripts: `upgrade_uploads_to_unrelated_cluster`
- Finder: a model that tested the operator's tools
- Symptom: A sync without `--adopt-cluster` succeeded there.
- Cause: Nothing derived the repository's cluster from the stores of 0.1 or 0.2, and every restored cluster accepted a store of 0.1.
- Fix: A new thread takes the cluster of the earlier ones, and first syncs those of 0.1. Such a store accepts only a cluster that has its delta, so a restore that has lost it needs `--adopt-cluster`.
- Test: `crates/cdg/tests/worktree/upgrades.rs::a_new_thread_refuses_a_cluster_that_an_earlier_one_refuses`, `crates/cdg-host/tests/protocol/restore.rs::migrated_store_negotiates_quietly_with_its_own_cluster_only`
- Scenario: keep
