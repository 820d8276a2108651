# Without a connection, a repeated `external_id` writes a second message while the first one's text is pending
- Status: open
- Scripts: `offline_external_id_duplicated`
- Finder: a model that checked the fix of `pending_external_id_duplicated`
- Symptom: After an interrupted files-first sync, `append_message` in a process that is not connected creates a message whose external ID an ancestor has.
- Cause: External IDs are in the transcript, so the replica cannot tell a new ID from a pending one.
- Fix: None. Refusing the write as `unavailable` was tried and undone, because clients must keep editing offline. A fix needs external IDs in the files part of a chunk, which changes the format.
- Test: `tests/scenarios/general/offline_external_id_duplicated.py`. `crates/cdg/tests/rpc/files_first.rs::a_message_with_an_external_id_is_saved_if_pending_text_cannot_be_fetched` checks that the write succeeds.
