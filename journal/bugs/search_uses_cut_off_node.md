# Every search goes to a partitioned node
- Status: fixed
- Scripts: `search_uses_cut_off_node`
- Finder: a model that tested the core
- Symptom: While the first node of `CDG_SERVER` was partitioned from its peers, each search with the administrator token found nothing, with a warning.
- Cause: The node answers with all shards missing, and the client changed servers only after a refusal.
- Fix: After an answer with missing shards, the client asks the next server once, and takes the more complete answer. A refusal by the node would instead have replaced the documented warning by a timeout when no majority runs. Cost: up to 1 s for each query while a shard has no leader. Without that timeout, a model that checked the fix measured 6.5 s with two paused nodes.
- Test: the scenario `search_uses_cut_off_node`
