# Syncs stall under overload
- Status: fixed
- Scripts: `syncs_stall_under_overload`, `full_node_serves_clients_in_turn`
- Finder: a model that read the project's documents and test records
- Symptom: On saturated machines some syncs time out or never finish, and a load test of mass reconnection failed 2 of 5 runs.
- Cause: Not diagnosed for saturated machines. One form needs no saturation: a client keeps its connection between one-shot syncs, and a node at `max_connections` never closes one for a waiting client. Of 16 clients, 3 completed about 1,900 syncs each while the other 13 timed out. With `backlog_mib` and `receive_buffer_mib` at 1 and all nodes on one core, no client starved in two runs.
- Fix: Clients beyond `max_connections` wait in arrival order, and a free slot goes to the first. While any wait, the node asks the others to close after their current syncs, and the client chooses that moment, so no sync is cut. An earlier attempt evicted the oldest client after 10 s: without an order, 12 of 16 clients still timed out, and it cut a clone that needed 25 s. The timeouts on saturated machines were never reproduced or diagnosed, so this fix is not known to cover them.
- Test: `tests/scenarios/cluster/syncs_stall_under_overload.py`; `tests/scenarios/cluster/full_node_serves_clients_in_turn.py`, with 16 clients and 3 connections; `crates/cdg-host/tests/protocol/connection_queue.rs`. Mass reconnection has no test: its criterion is a p99 of 4 s with 16,000 TLS connections on one core, which depends on the machine.
- Review: by a model that did not write it: the test is unchanged, and covers `max_connections`. The timeouts on saturated machines, and the mass reconnection that failed 2 of 5 runs, left the known issues without a fix, a test or a new measurement.
