# A redaction during the upload of a blob leaves the secret on the nodes' disks
- Status: fixed
- Scripts: `redaction_during_blob_upload_keeps_secret`
- Finder: a model that tested the core
- Symptom: A watcher was uploading a binary file when `cdg redact --text` ran. The command exited 0 and `cdg_pending_erasures` was 0, but segment files kept the text.
- Cause: The watcher's pieces kept arriving after the erasure. The redacted copy overwrote them without a purge, so nothing later found them.
- Fix: Pieces are [redacted before they are stored](interrupted_blob_upload_stores_secret_again.md). For a blob with ranges, overwriting a piece with other bytes also purges it, and finishing the upload erases the pieces beyond its end.
- Test: `tests/scenarios/secrets/redaction_during_blob_upload_keeps_secret.py`
