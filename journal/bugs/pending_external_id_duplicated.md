# A repeated `external_id` wrote a second message after a files-first sync
- Status: fixed
- Scripts: `pending_external_id_duplicated`
- Finder: a model that followed leads
- Symptom: `append_message` created a message whose external ID an ancestor had.
- Cause: External IDs are in the transcript, and a pending one counted as absent.
- Fix: The RPC method fetches the pending text of the ancestors before it concludes that the ID is new. This costs availability: offline and with pending text, that call fails as `unavailable`. `Transaction::append_message`, which hooks use because they must never fail, still searches only stored text.
- Test: `crates/cdg/tests/rpc/files_first.rs::an_external_id_in_pending_text_is_not_written_again`
