# Offline reads fail while message text is pending
- Status: limit
- Known issue: After a files-first or interrupted download, reading a message whose text has not arrived fails offline
- Advice: Complete the sync first
- Scripts: `pending_text_unreadable_offline`
- Finder: a model that read the project's documents and test records
- Symptom: After a files-first or interrupted download, blame and reads of messages fail offline.
- Cause: The store lacks the text.
- Fix: None. That `cdg blame` fails too is [a bug](blame_fails_while_text_is_pending.md).
- Proof: The text is not on the machine, and no node is reachable. Two threads that differ only in that text give the same store.
- Safe outcome: The read is `unavailable`, never empty or partial. Files, edits, `blame_file` and merges work, and the read succeeds after a sync.
- Test: `tests/scenarios/clients/pending_text_unreadable_offline.py`
- Review: accepted by a model that did not write it: a store cannot return bytes that it lacks. The twins are any two texts, so one history suffices: it gets `unavailable`, and the whole text after one sync.
