# A cache keeps the connections of machines that have disappeared, and finally refuses everyone
- Status: fixed
- Kind: other
- Scripts: `lost_machines_exhaust_cache_connections`
- Finder: a model that tested the cluster
- Trigger: An ordinary fault, repeated. A sandbox loses its network within 5 s of a download through the cache, so no FIN arrives. That happens to 1,024 replicas during the life of the cache process.
- Symptom: 100 s later `cdg_cache_connections` is still 1024, and the cache serves 0 bytes to new replicas. Their syncs succeed from the nodes, so a storm loses its cache.
- Expected: The cache closes dead connections, and serves new replicas.
- Cause: An idle connection had no timeout and no keepalive.
- Fix: TCP keepalive closes a connection after 30 s of silence, also between caches.
- Test: the scenario `lost_machines_exhaust_cache_connections`
