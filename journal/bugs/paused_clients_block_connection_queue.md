# Paused one-shot clients keep the connections of a full node
- Status: fixed
- Scripts: `paused_clients_block_connection_queue`
- Finder: a model that tested the documented promises on real processes
- Symptom: With `max_connections = 3` and three paused clients, a further sync was still in the queue after 60 s.
- Cause: A full node only asks its clients to close, and silence never closes a connection. The documented exception covers only live clients.
- Fix: While clients wait, only a running client keeps its connection. The node repeats its request to a silent one every 3 s, a client answers it with a ping, and five unanswered requests close the connection. That also covers a paused live client, and needs no guess about which clients are live.
- Test: the scenario, and `only_a_silent_holder_is_closed`
