# A node that missed one token change accepts no user token while shard 0 is down
- Status: open
- Kind: other
- Known issue: While shard 0 has no host, a node that was paused during the last creation or revocation of any token makes all user tokens wait, although a majority of the members confirms them. It does not count toward that majority either
- Advice: Start one of the nodes of shard 0
- Scripts: `outdated_node_refuses_user_tokens`
- Finder: a model that tested the documented promises on real processes
- Symptom: Four of the five running nodes of seven accepted an older token, and the resumed node did not. After one of the four had restarted, no node did, although four had run since before the outage.
- Cause: Not traced in the code. A restarted node copies the tokens from a peer, but a node with an outdated copy seems not to.
- Fix: None yet. No revoked token was accepted.
- Test: the scenario, an expected failure
