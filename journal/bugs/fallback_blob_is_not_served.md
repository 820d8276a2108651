# A thread cannot download some blobs that were uploaded during an outage of their shard
- Status: open
- Kind: other
- Known issue: While a shard is unavailable, a thread that was imported during the outage cannot be cloned if a thread of another shard imported that commit first. Nor can it be downloaded after `cdg redact --text` has changed one of its new binary files
- Advice: Start one of that shard's nodes
- Scripts: `fallback_blob_is_not_served`
- Finder: a model that tested the documented promises on real processes
- Symptom: With two of five nodes down, both uploads were acknowledged, and the clone failed with "the shard of a blob has no leader". Running shards had every blob. The second import could be cloned after the outage, also from a backup.
- Cause: Not traced in the code. The second import probably gets receipts for the manifest's parts, whose files only the first thread's shard has. A fallback copy with redacted ranges seems to be served to nobody.
- Fix: None yet. [A related bug](shard_outage_blocks_its_blobs.md) covers the blobs that only the unavailable shard has.
- Test: both cases of the scenario, expected failures
