# Low disk space stops threads on other nodes
- Status: fixed
- Scripts: `low_disk_blocks_other_shards`
- Finder: a model that tested the cluster
- Symptom: With two of five nodes low on space, healthy hosts refused all uploads.
- Cause: One shard without a majority with space set a refusal for its whole host.
- Fix: The host refuses uploads, blob pieces and joins only in such shards.
- Test: `crates/cdg-host/tests/protocol/joining.rs::only_a_shard_without_disk_space_refuses_uploads`, `tools/cdg-sim/tests/scenarios/degradation.rs::uploads_continue_in_shards_whose_majority_has_disk_space`
