# Low disk space on two of five nodes stops threads that have no replica on them
- Status: open
- Scripts: `low_disk_blocks_other_shards`
- Finder: a model that tested the cluster under faults
- Symptom: Low disk space on two of five nodes stops threads that have no replica on them.
- Cause: One shard without a majority that has space sets one refusal flag for its whole host. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/cluster/low_disk_blocks_other_shards.py`, an expected failure
