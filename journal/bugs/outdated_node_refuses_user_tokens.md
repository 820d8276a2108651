# A node that missed one token change accepts no user token while shard 0 is down
- Status: fixed
- Scripts: `outdated_node_refuses_user_tokens`
- Finder: a model that tested the documented promises on real processes
- Symptom: Four of the five running nodes of seven accepted an older token, and the resumed node did not. After one of the four had restarted, no node did, although four had run since before the outage.
- Cause: A node copied the confirmed tokens from a peer only if it had never read the shard, because its own copy might be newer.
- Invariant: A version that a majority has read lacks no revocation that had finished when the node asked. So it may replace any copy that was read before then.
- Fix: The node copies that version, and then confirms none for others, as after a restart. Versions are random, so it cannot tell whether its own was the later one.
- Test: the scenario
