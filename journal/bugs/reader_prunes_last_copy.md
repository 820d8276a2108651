# Pruning with a read-only token deletes the last copy of message text
- Status: fixed
- Scripts: `reader_prunes_last_copy`
- Finder: a model that read the code; the model that fixed it reproduced it
- Symptom: After a restore, a files-first replica uploaded a thread's deltas without their text. `cdg sync --prune` with a read-only token then deleted the only store that had the text. A store that had synced once with such a token also never offered its blobs to the restored cluster.
- Cause: A session without the write role offers neither blobs nor text, but recorded the new timeline as if it had. Pruning checked only for unacknowledged deltas.
- Fix: The sync state records that only readers have followed a change of the timeline. The next session with the write role offers the content, and until then the store is not pruned. Costs: after a restore or a forced recovery, a user who can only read keeps the local threads from before it; the state of such a store has one more field, which 0.3 refuses.
- Test: the scenario `reader_prunes_last_copy`, and `crates/cdg-host/tests/protocol/restore.rs::blobs_are_offered_although_a_reader_saw_the_new_timeline_first`
