# A chunk that another user restored is shown as the author's own
- Status: fixed
- Scripts: `restored_chunk_shown_as_authors_own`
- Finder: a model that tested the core
- Symptom: A backup held a message but not its later chunk. Another user uploaded that chunk after the restore, and the message had no `restored_by`.
- Cause: `restored_by` came only from the message's first delta.
- Fix: It comes from any delta of the message, the first one first.
- Test: the scenario `restored_chunk_shown_as_authors_own`
