# A thread does not sync while another shard is unavailable
- Status: open
- Kind: crashes and hangs
- Known issue: In a cluster of four or more nodes, while two are down, a thread whose own nodes run may not sync with a user's token, with new blobs or after a blob redaction
- Advice: Start one of those nodes
- Scripts: `other_shard_blocks_sync`
- Finder: a model that compared the documents with each other
- Symptom: In a cluster of four or more nodes, while two are down, a thread whose own nodes run may not sync with a user's token, with new blobs or after a blob redaction.
- Cause: Tokens are in shard 0, each blob is in the shard that its hash selects, and a blob redaction is recorded in every shard. A sync waits for those shards.
- Fix: None is possible with this placement. Tokens: the thread's nodes receive the same packets whether the other two are dead, or are partitioned together with an administrator. Those two are a majority of shard 0, so they can confirm a revocation, after which the token must be refused; in the first history it should be accepted. Copying tokens to every shard would make each revocation fail while any shard is down. Redactions: in the same partition, those two nodes keep serving their blobs, so a sync that confirmed the redaction without them would be wrong. Blobs: a delta must not be acknowledged before its blobs are durable where every reader and redaction looks for them. Storing them in the thread's shard needs a new format and a migration, and gives up the sharing of blobs within a project; that was not attempted.
- Test: `tests/scenarios/cluster/other_shard_blocks_sync.py`, an expected failure
