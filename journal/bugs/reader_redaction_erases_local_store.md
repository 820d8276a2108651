# With the read role, `cdg redact` erases the local store and files
- Status: fixed
- Kind: data loss
- Scripts: `reader_redaction_erases_local_store`
- Finder: a model that tested secrets and access
- Symptom: The command erased the text on this disk, and the host then refused every sync of the store.
- Cause: The role was first checked by the upload, after the irreversible local erasure.
- Fix: The command asks the cluster first. Without an answer within 3 s, or with a node of 0.4, it proceeds as it does offline.
- Test: the scenario
