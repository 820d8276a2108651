# A sync waits for what only an unavailable shard has
- Status: open
- Kind: other
- Known issue: While a shard is unavailable, a thread of another shard cannot download a binary or imported file that only that shard has, or upload one that has a redaction. User tokens wait too if that is shard 0, and no majority of the members has run since before the outage
- Advice: Start one of that shard's nodes
- Scripts: `shard_outage_blocks_its_blobs`
- Finder: the model that fixed [the wider bug](other_shard_blocks_sync.md)
- Symptom: With two of five nodes down, a new clone of a thread whose own nodes ran did not finish.
- Cause: The threads of a project share their blobs, each of which has the replicas of one shard. Only that shard can compare a redacted copy. A minority of the members cannot know that the others have confirmed no revocation.
- Fix: None yet. Storing each thread's blobs in its own shard would store a repository once for each shard.
- Test: the scenario, an expected failure
