# Another cluster took over a backup directory without an intact manifest
- Status: fixed
- Scripts: `damaged_manifest_skips_owner_check`
- Finder: a model that checked an unreleased fix
- Symptom: Its backup pruned the only generation.
- Cause: Only an intact manifest was checked for its owner.
- Fix: The newest damaged manifest must then contain the cluster ID. Cost: if that is destroyed too, the backup needs another directory.
- Test: `crates/cdg-server/src/backup/writer.rs::directory_without_an_intact_manifest_is_used_only_by_the_cluster_that_it_names`
