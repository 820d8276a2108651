# After a restore, the recorded result of a redacted blob is not used
- Status: open
- Kind: security
- Known issue: After a restore that lacks a redacted blob, a writer can substitute its content although a node had verified it and stores have kept the result
- Advice: Back up after a redaction
- Expected failure: `blobs::a_recorded_result_outlasts_a_change_of_the_cluster_secret`
- Scripts: none
- Finder: a model that reviewed the limits and the replaced tests
- Symptom: A host with another cluster secret received the recorded results of a blob, and then served a writer's forged copy. This was reproduced in the protocol's test harness, not with real nodes.
- Cause: The result is keyed by the cluster secret, which a restore changes. The evidence exists, so the proof for [unverified content](writer_substitutes_unverified_content.md) does not apply. By reading, a shard that has lost a result also does not ask the other shards for it.
- Fix: None yet. The hashes of fingerprints already have a key that survives a restore.
- Test: `crates/cdg-host/tests/protocol/blobs.rs::a_recorded_result_outlasts_a_change_of_the_cluster_secret`, an expected failure
