# A blob that no thread names keeps a sweep pending
- Status: open
- Kind: security
- Summary: After `--no-wait`, the secret stays in a blob of a deleted thread, and the sweep does not finish
- Known issue: After `cdg redact --text --no-wait` or an interrupted command, a blob that no thread names keeps the secret and `cdg_pending_erasures` stays above 0
- Advice: Repeat the command without `--no-wait`
- Scripts: `unnamed_blob_keeps_sweep_pending`
- Finder: a model that tested the fixes of access, sign-on and partial redactions
- Symptom: After 50 s the node's disk has the secret, and `cdg_pending_erasures` is above 0. The control finishes in 4 s. erasing-data.md does say that a repeated command erases such blobs.
- Cause: `Pass::read_page` returns `WaitForBlob` until a thread's scan or the command erases the blob. The repair of 24b0dfa4 only makes the shards' fingerprints agree.
- Fix: None yet. Let the sweep erase a blob once all shards have covered their threads.
- Test: the scenario, an expected failure
