# Without the write role, a local binary file made `cdg sync` abort its download
- Status: fixed
- Scripts: `reader_with_binary_edit_stops_download`
- Finder: a model that tested redaction and access control
- Symptom: A teammate's change arrived in only 2 of 15 syncs.
- Cause: A session sends a small blob before it knows its role, and the refusal failed the whole sync.
- Fix: The responses of such a session are discarded with it, and the next session only downloads.
- Test: `crates/cdg-host/tests/protocol/interruptions.rs::reader_with_a_new_blob_still_downloads`
