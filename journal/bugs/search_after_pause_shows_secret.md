# A deposed leader answered searches from its stale index
- Status: fixed
- Scripts: `search_after_pause_shows_secret`, `search_on_deposed_leader`
- Finder: a model that tested the cluster and links
- Symptom: Searches showed redacted and deleted prompts, or omitted new ones, with complete coverage.
- Cause: A query trusted the local belief in leadership.
- Fix: A quorum read of each shard precedes the query, and an unconfirmed shard is reported as missing. Cost: one round trip between the nodes for each query.
- Test: `crates/cdg/tests/cluster/partitions.rs::deposed_leader_does_not_answer_searches_from_its_index`
