# After a restore, a synced store could not read a message that a new clone read
- Status: fixed
- Scripts: `store_never_reads_restored_text`
- Finder: a model that tested the documented limits
- Symptom: The message stayed `unavailable` after complete syncs.
- Cause: A store completed a pending chunk only as a whole, and the restore had lost a part of its text.
- Fix: On any timeline but the first, a store divides such a chunk into parts with and without text, as the host does. The log format does not change. A seal during which a chunk was divided is discarded.
- Test: `crates/cdg-client/tests/store/transcripts.rs::text_that_returns_in_parts_divides_a_pending_chunk`
