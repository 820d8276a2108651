# Without a connection, a repeated `external_id` writes a second message while the first one's text is pending
- Status: open
- Kind: wrong answers
- Summary: Offline, a repeated `external_id` writes a second message while text of release 0.2 or 0.3 is pending
- Known issue: While message text that 0.2 or 0.3 wrote is pending, a repeated `external_id` writes a second message without a connection, and a new one waits for that text with a connection
- Advice: Complete the sync first
- Scripts: `offline_external_id_duplicated`
- Finder: a model that checked the fix of `pending_external_id_duplicated`
- Symptom: After an interrupted files-first sync, `append_message` in a process that is not connected creates a message whose external ID an ancestor has.
- Cause: External IDs are in the transcript, so the replica cannot tell a new ID from a pending one.
- Fix: Fixed for every chunk that this release encodes. Its files part has a table of 64-bit hashes of its external IDs, which each decode verifies, and which every write, also by a hook, searches. The table is in a zstd skippable frame, so nodes and replicas of 0.3 accept the chunk and keep the table. Cost: 9 or 10 bytes for each external ID, and about 18 for each chunk that is split. Still open for chunks that 0.2 or 0.3 encoded: a replica that holds only such a files part has the same bytes whether or not the ID is repeated, so it must refuse the write, wait, or risk a duplicate. Refusing it as `unavailable` was tried and undone, because clients must keep editing offline. Not built: a host could deliver those chunks whole, which ends files-first sync for all existing history. With 200 MB of messages that 0.3 wrote, a new replica on loopback is ready after 0.02 to 0.06 s, and would be after 0.39 to 0.49 s, the time of a complete sync (3 runs each). That wait grows with the transcript, for every clone, while the duplicate is the state that two concurrent writers produce too. Rewriting stored chunks in the background would leave the bug until each is rewritten, and in every replica that already has a files part.
- Proof: The files part of a chunk of 0.2 or 0.3 has no external IDs. An offline replica with only that part has the same bytes whether the new ID is repeated or new, and it must save a new one.
- Safe outcome: The write is saved. After the sync the two are concurrent copies, of which a list shows one if one text is a prefix of the other, and otherwise both.
- Test: the scenario, whose case `old_writer` runs both twins, and `crates/cdg/tests/rpc/files_first.rs::an_external_id_in_pending_text_is_found_offline_among_the_ancestors`
- Review: accepted by a model that did not write it: the offline replica has equal bytes in both histories and must save the write. Nothing is lost, and any two offline writers reach the same state, so more evidence in old chunks would not end duplicates. The scenario now also checks that two diverging texts are both listed.
- Reopened: This was a limit, but its proof assumes the present design. A host could deliver old chunks whole, or rewrite them with tables of their IDs. That has not been tried. The case `old_writer_once` is the expected failure, and the others still check the safe outcome.
