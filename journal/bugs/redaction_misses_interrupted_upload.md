# `cdg redact --text` leaves the text of an interrupted upload on the node
- Status: fixed
- Scripts: `redaction_misses_interrupted_upload`
- Finder: a model that tested the documented limits
- Symptom: The node's files and a new backup held the text of a blob, or of the first pieces of a message, whose delta had not arrived.
- Cause: The search covered only committed deltas and their blobs.
- Fix: The search of [all stored blobs](redaction_misses_blob_of_deleted_thread.md) also erases the text in a blob whose delta has not arrived, and discards the pieces of an unfinished blob that has it. A new fingerprint erases the unfinished chunk pieces of its project, also in threads that a new host has yet to load. Cost: those uploads start again.
- Test: `crates/cdg/tests/rpc/redaction.rs::the_blobs_of_a_deleted_thread_and_of_interrupted_uploads_are_redacted`; `crates/cdg-host/tests/protocol/pieces.rs::fingerprint_erases_the_unfinished_pieces_of_its_project`, `fingerprint_erases_the_pieces_of_a_thread_that_a_new_host_has_not_loaded`
