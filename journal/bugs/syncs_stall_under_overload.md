# Syncs stall under overload
- Status: open
- Kind: crashes and hangs
- Known issue: On a node at `max_connections`, a sync times out while other clients keep repeating theirs. On saturated machines some syncs time out too, and a load test of mass reconnection failed 2 of 5 runs
- Advice: Raise the limit, or add nodes
- Scripts: `syncs_stall_under_overload`
- Finder: a model that read the project's documents and test records
- Symptom: On saturated machines some syncs time out or never finish, and a load test of mass reconnection failed 2 of 5 runs.
- Cause: Not diagnosed for saturated machines. One form needs no saturation: a client keeps its connection between one-shot syncs, and a node at `max_connections` never closes one for a waiting client. Of 16 clients, 3 completed about 1,900 syncs each while the other 13 timed out. With `backlog_mib` and `receive_buffer_mib` at 1 and all nodes on one core, no client starved in two runs.
- Fix: One was tried and undone. A client that found the node full evicted the oldest one that had been connected for 10 s. The scenario passed, but with 3 slots 12 of 16 clients still timed out, because waiting clients have no order and an evicted one has the shortest backoff. It also evicted a clone that needed 25 s, which then failed in 2 of 3 runs. A fix needs a queue of waiting clients on the node, and must evict only between syncs.
- Test: `tests/scenarios/cluster/syncs_stall_under_overload.py`, an expected failure, covers `max_connections`. Mass reconnection has no test: its criterion is a p99 of 4 s with 16,000 TLS connections on one core, which depends on the machine.
