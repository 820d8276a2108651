# A node that missed a rotation keeps accepting the replaced administrator token
- Status: open
- Kind: security
- Known issue: A node that was paused during `cdg cluster rotate-admin-token` accepts the replaced token, and not the new one, for as long as it cannot read shard 0, also after its `cdg.toml` was updated. The old token then reads and writes that node's threads
- Advice: Rotate while `cdg cluster status` is healthy. Update the `cdg.toml` of a node that was unreachable, and restart it
- Scripts: `replaced_admin_token_survives_pause`
- Finder: a model that tested the documented promises on real processes
- Symptom: Two of five nodes were paused during the rotation, which exited with 0 and no warning. They resumed after two replicas of shard 0 had died. The replaced token synced a thread in both directions, although the third replica, which they reached, had the new generation.
- Cause: Not traced in the code. A running node seems to learn a generation only from the host of shard 0, and the command does not wait for the members, as a revocation does.
- Fix: None yet. The invariant is that a replaced token grants nothing once the command has returned.
- Test: the scenario, an expected failure
