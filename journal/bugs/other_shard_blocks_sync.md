# A thread does not sync while another shard is unavailable
- Status: open
- Scripts: `other_shard_blocks_sync`
- Finder: a model that compared the documents with each other
- Symptom: In a cluster of four or more nodes, while two are down, a thread whose own nodes run may not sync with a user's token, with new blobs or after a blob redaction.
- Cause: Tokens are in shard 0, each blob is in the shard that its hash selects, and a blob redaction is recorded in every shard. A sync waits for those shards.
- Fix: none attempted. Without shard 0 a node cannot rule out a revocation, and a delta must not be acknowledged before its blobs. Only another placement of tokens and blobs would avoid the wait.
- Test: `tests/scenarios/cluster/other_shard_blocks_sync.py`, an expected failure
