# A redaction is incomplete if a node is removed during its search
- Status: fixed
- Scripts: `node_removal_fails_redaction`
- Finder: a model that fixed redaction bugs
- Symptom: `cdg cluster remove-node` removed a running node that was searching. `cdg redact --text` took 10 s for each remaining thread of that node, reported that it "has no complete replica", and exited 1. In both runs, the text was erased in all threads anyway.
- Cause: In `searches.rs`, a node keeps answering the polls of a search that it has started, so the client is never redirected. Without the replica, all four attempts to scan each thread fail.
- Fix: After any failed attempt, a node that neither stores nor leads the thread's shard drops that shard and its queued threads. The next poll is redirected, and the leader searches and reports them as after a failover. An earlier version did so only after all four attempts, which cost 10 s for each shard, and a variant with 60 threads exceeded a timeout of 80 s. On a loaded machine that variant now passes in 57 to 63 s (6 of 6 runs); in the two runs with timed phases, 38 s of that wrote and read the threads.
- Test: `tests/scenarios/secrets/node_removal_fails_redaction.py`
