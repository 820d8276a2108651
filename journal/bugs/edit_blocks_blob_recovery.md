# An edit blocks the recovery of a damaged blob store
- Status: fixed
- Scripts: `edit_blocks_blob_recovery`
- Finder: a model that tested the operator's tools
- Symptom: With an unrecorded edit of an imported file whose blob was lost, every `cdg sync` failed and asked for a sync.
- Cause: The command recorded before it downloaded, and recording needed the blob.
- Fix: After that error it syncs first, and records again.
- Test: the scenario `edit_blocks_blob_recovery`
