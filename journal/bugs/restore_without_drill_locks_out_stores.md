# A test restore without `--drill` locks stores and the backup directory out of the running cluster
- Status: open
- Kind: other
- Known issue: A test restore without `--drill` locks stores and the backup directory out of the running cluster
- Advice: Pass `--drill` to every test restore
- Scripts: `restore_without_drill_locks_out_stores`
- Finder: a model that tested the operator's tools
- Trigger: An operator's omission. Restore beside a healthy cluster on another address, sync a store and run a backup against it, and stop it.
- Symptom: The store's syncs with the real cluster fail until `--adopt-cluster`. The backup directory refuses the real cluster, and can only be replaced.
- Expected: The restore is refused while the members of `--previous-dir` answer, or it is a drill by default.
- Cause: crates/cdg-server/src/provision.rs:195 keeps the cluster ID by default, and asks no running node. Read.
- Elsewhere: An old node that reaches such a restore at a member's address exits (documented).
- Fix: None yet. The restore could refuse while a member of `--previous-dir` answers. That was not built: `drill_refuses_newer_token`, `new_store_prefers_isolated_old_cluster` and `cdg/cluster/superseded_cluster` restore beside a running cluster on purpose, and would have to pause it.
- Test: the scenario, an expected failure
