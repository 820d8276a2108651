# A node that missed a rotation keeps accepting the replaced administrator token
- Status: fixed
- Scripts: `replaced_admin_token_survives_pause`
- Finder: a model that tested the documented promises on real processes
- Symptom: Two of five nodes were paused during the rotation, which exited with 0 and no warning. They resumed after two replicas of shard 0 had died. The replaced token synced a thread in both directions, although the third replica, which they reached, had the new generation.
- Cause: A running node learned a generation only from the host of shard 0, kept it only in memory, and the command did not wait for the members.
- Fix: The invariant is that a replaced token grants nothing once the command has succeeded. The command now makes every member store the generation in its data directory, and fails with the addresses of those that do not confirm it. A node that cannot read shard 0 exchanges generations with the members that it reaches. See [the options](../admin-tokens.md#members-that-miss-a-rotation).
- Test: the scenario, in both forms
- Review: accepted by a model that did not write the fix or its tests. The reported leak is gone, and not only announced: after the failed rotation, `default` still requires that the resumed nodes refuse the replaced token for reads and writes, and it waits 5 s less. A member that reaches no other still accepts that token. It cannot learn of the rotation, and the command fails and names it.
