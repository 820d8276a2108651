# A paused leader of the token shard stalls every user's sync for 11 s
- Status: fixed
- Scripts: `paused_node_blocks_user_tokens`
- Finder: a model that tested the core
- Symptom: The election took 2 s, but new connections with a user token waited until about 11 s after the pause.
- Cause: The token refresh was forwarded again after the node had left the published leaders. That connection saw no departure, and waited for its 10 s timeout.
- Fix: A forwarding connection ends after 3 s of silence if its node fell silent as a leader and has not returned.
- Test: the scenario `paused_node_blocks_user_tokens`
