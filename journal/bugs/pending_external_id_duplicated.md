# A repeated `external_id` wrote a second message after a files-first sync
- Status: fixed
- Scripts: `pending_external_id_duplicated`
- Finder: a model that followed leads
- Symptom: `append_message` created a message whose external ID an ancestor had.
- Cause: External IDs are in the transcript, and a pending one counted as absent.
- Fix: While it is connected, the RPC method fetches the pending text of the ancestors before it concludes that the ID is new. If the connection stalls, that costs the write 5 s. The offline case is open: [offline_external_id_duplicated](offline_external_id_duplicated.md). `Transaction::append_message`, which hooks use because they must never fail, still searches only stored text.
- Test: `crates/cdg/tests/rpc/files_first.rs::an_external_id_in_pending_text_is_not_written_again`
