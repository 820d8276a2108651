# A site node sends all blob requests to a partitioned member
- Status: fixed
- Scripts: `site_node_sends_blobs_to_cut_off_member`
- Finder: a model that tested the core
- Symptom: While the site node's first member was partitioned from its peers, no clone through the site node finished, and a watcher's blobs took 35 s.
- Cause: The site node changed members only after a retry refusal. A blob request succeeds, with `Unavailable` as the result of each operation.
- Fix: Such a result also moves the member to the end of the list. The watcher's blobs then took 4 s. Cost: the site node also changes members while a shard is overloaded, so a blob can cross more than one link.
- Test: the scenario `site_node_sends_blobs_to_cut_off_member`
