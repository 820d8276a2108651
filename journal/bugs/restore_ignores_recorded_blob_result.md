# After a restore, the recorded result of a redacted blob is not used
- Status: fixed
- Scripts: none
- Finder: a model that reviewed the limits and the replaced tests
- Symptom: A host with another cluster secret received the recorded results of a blob, and then served a writer's forged copy. This was reproduced in the protocol's test harness, not with real nodes.
- Cause: The result is keyed by the cluster secret, which a restore changes. The evidence exists, so the proof for [unverified content](writer_substitutes_unverified_content.md) does not apply. By reading, a shard that has lost a result also does not ask the other shards for it.
- Fix: Invariant: a cluster takes no writer's word for a blob of which any shard has a result. The part of a result ID that names the blob needs no key. The key of the rest outlasts rotations, and a restore with `--previous-dir`; without that, the honest copy needs an administrator. After a restore or a forced recovery, a shard asks all others before it accepts an unverified copy.
- Test: `a_recorded_result_outlasts_a_change_of_the_cluster_secret` and `a_shard_that_has_lost_a_result_gets_it_from_the_other_shards` in `crates/cdg-host/tests/protocol/blobs.rs`
