# An interrupted upload stores a redacted range again
- Status: fixed
- Scripts: `interrupted_blob_upload_stores_secret_again`
- Finder: a model that tested the core
- Symptom: After a redaction, a teammate's unfinished upload of the same file put the secret on all nodes and into backups, until its pieces expired.
- Cause: A blob's ranges were applied only when its upload finished.
- Fix: They are applied to each piece before it is stored; its chaining value stays that of the upload. A range of text needs the scalar offset of the piece, which is stored with the preceding piece. If that is missing, the write runs again alone, after the earlier ones, and is dropped if the gap remains. The end of the upload asks for it again, as for a piece that was redacted at the offsets of another uploader's copy. Cost: the pieces of such a text commit one request at a time. Limit: a text upload that a node of 0.3 began has no offsets, and is redacted when it finishes.
- Test: `tests/scenarios/secrets/interrupted_blob_upload_stores_secret_again.py`, and `blobs::unfinished_upload_stores_no_redacted_range` in `cdg-protocol`
