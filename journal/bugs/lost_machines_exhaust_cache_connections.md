# A cache keeps the connections of machines that have disappeared, and finally refuses everyone
- Status: open
- Kind: other
- Known issue: A cache keeps the connections of machines that have disappeared, and finally refuses everyone
- Scripts: `lost_machines_exhaust_cache_connections`
- Finder: a model that tested the cluster
- Trigger: An ordinary fault, repeated. A sandbox loses its network within 5 s of a download through the cache, so no FIN arrives. That happens to 1,024 replicas during the life of the cache process.
- Symptom: 100 s later `cdg_cache_connections` is still 1024, and the cache serves 0 bytes to new replicas. Their syncs succeed from the nodes, so a storm loses its cache.
- Expected: The cache closes dead connections, and serves new replicas.
- Cause: crates/cdg-cache/src/server.rs:180 waits for a frame header without a timeout, and :226 sets no TCP keepalive. cache.rs sends heartbeats only to clients that wait for a block, and :176 refuses beyond 1,024 (read).
- Elsewhere: The connections that other caches have opened to this one.
- Fix: None yet.
- Test: the scenario, an expected failure
