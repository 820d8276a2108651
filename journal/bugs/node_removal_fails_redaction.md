# A redaction is incomplete if a node is removed during its search
- Status: open
- Scripts: `node_removal_fails_redaction`
- Finder: a model that fixed redaction bugs
- Symptom: `cdg cluster remove-node` removed a running node that was searching. `cdg redact --text` took 10 s for each remaining thread of that node, reported that it "has no complete replica", and exited 1. In both runs, the text was erased in all threads anyway.
- Cause: In `searches.rs`, a node keeps answering the polls of a search that it has started, so the client is never redirected. Without the replica, all four attempts to scan each thread fail.
- Fix: Not applied, because no time was left for an independent check. If a thread was not searched and the node neither stores nor leads its shard, `run_search` can drop that shard and its queued threads, so that the next poll is redirected. With that change the scenario passed 5 of 5 runs. A variant with 60 threads and no paused worker gave no result within 80 s in 3 of 3 runs on a loaded machine, for an unknown reason.
- Test: `tests/scenarios/secrets/node_removal_fails_redaction.py`, an expected failure. It is declared intermittent, because it must pause a worker before that has reached its last thread.
