# Clients and backups took an abandoned cluster for the restored one
- Status: fixed
- Scripts: `abandoned_cluster_accepted`
- Finder: a model that tested operations
- Symptom: When old nodes returned after a restore, they acknowledged deltas, and `cdg backup` pruned the restored history for theirs.
- Cause: Timelines were random, so any other one counted as newer.
- Fix: A restore puts a rank into its timeline, above those of its backup and its previous directory, and at least the time. Stores and backup directories refuse a lower rank, and a store tries its next server. Each scan of a backup names its restore. No disk or wire format changes. Costs: forced recoveries of a restored cluster differ in 19 bits, not 64; two restores that release 0.3 made have no order; returning to an earlier cluster needs `--adopt-cluster`. A model that checked this fix found that a store of `cdg rpc` could then never return after a drill, so the RPC `sync` takes `adopt_cluster`. New stores are [not protected](new_store_accepts_abandoned_cluster.md).
- Test: `crates/cdg/tests/cluster/superseded_cluster.rs::store_returns_to_an_earlier_cluster_only_by_adopting_it`, `rpc_store_adopts_an_earlier_cluster`, `backup_directory_is_not_pruned_for_an_earlier_cluster`
