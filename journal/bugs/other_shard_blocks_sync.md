# A thread does not sync while another shard is unavailable
- Status: fixed
- Scripts: `other_shard_blocks_sync`
- Finder: a model that compared the documents with each other
- Symptom: In a cluster of four or more nodes, while two are down, a thread whose own nodes run may not sync with a user's token, with new blobs or after a blob redaction.
- Cause: Tokens are in shard 0, each blob is in the shard that its hash selects, and a blob redaction is recorded in every shard. A sync waits for those shards.
- Fix: A majority of the members confirms tokens in place of shard 0, the thread's shard stores new blobs during an outage of theirs, and a sync reports the erasure in an unavailable shard as pending. See [the design](../shard-outages.md). What remains is [a limit](shard_outage_blocks_its_blobs.md).
- Test: the scenario, and `crates/cdg-host/tests/protocol/outages.rs`
