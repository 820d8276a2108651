# `cdg redact --text` leaves the text of an interrupted upload on the node
- Status: open
- Scripts: `redaction_misses_interrupted_upload`
- Finder: a model that tested the documented limits
- Symptom: The node's files and a new backup held the text of a blob, or of the first pieces of a message, whose delta had not arrived.
- Cause: The search covers only committed deltas and their blobs.
- Fix: A new fingerprint erases the unfinished pieces of the project's loaded threads, such as those of a large message. Remaining: blobs that no delta names are not searched, and the pieces of a thread that its host has not loaded stay until they expire.
- Test: `crates/cdg-protocol/tests/protocol/pieces.rs::fingerprint_erases_the_unfinished_pieces_of_its_project`; `tests/scenarios/general/redaction_misses_interrupted_upload.py`, an expected failure
