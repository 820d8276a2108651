# A returning replica writes redacted text back to all nodes
- Status: fixed
- Scripts: `returning_replica_stores_secret_again`
- Finder: a model that tested the cluster
- Symptom: After an interrupted sync, the pieces of a redacted message stayed in every node's files, and entered backups.
- Cause: After a digest mismatch the client uploaded its own copy before it had applied the log's redaction.
- Fix: After a mismatch, uploads wait until the host's copies are stored, which follow their redactions. A first attempt stalled in the random protocol test; the session now subscribes while it waits. Cost: that session's uploads wait for the download.
- Test: `crates/cdg-host/tests/protocol/pieces.rs::returning_replica_does_not_send_the_pieces_of_a_redacted_delta`
