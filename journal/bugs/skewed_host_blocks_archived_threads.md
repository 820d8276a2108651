# One node that the bucket refuses keeps its archived threads unavailable
- Status: fixed
- Kind: crashes and hangs
- Scripts: `skewed_host_blocks_archived_threads`
- Finder: a model that tested a cluster under faults
- Symptom: With one node's clock 20 minutes wrong, S3 refused its requests, and no archived thread of its shards could be downloaded.
- Cause: Only the host read the bucket for a small download.
- Fix: After a failed read, a node asks up to two others for the segment. Cost: with a silent bucket, a read fails after 20 s instead of 10 s. Archiving still pauses until that node is repaired, and a backup through it fails.
- Test: the scenario `skewed_host_blocks_archived_threads`
