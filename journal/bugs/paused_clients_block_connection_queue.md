# Paused one-shot clients keep the connections of a full node
- Status: open
- Kind: other
- Known issue: A client that is paused in the queue of a full node is admitted, and keeps that connection while others wait. If such clients hold all connections, the queue stops
- Advice: Resume or kill those clients, or raise `max_connections`
- Scripts: `paused_clients_block_connection_queue`
- Finder: a model that tested the documented promises on real processes
- Symptom: With `max_connections = 3` and three paused clients, a further sync was still in the queue after 60 s.
- Cause: A full node only asks its clients to close, and silence never closes a connection. The documented exception covers only live clients.
- Fix: None yet. A full node could close a connection that is not live and ignores that request.
- Test: the scenario, an expected failure
