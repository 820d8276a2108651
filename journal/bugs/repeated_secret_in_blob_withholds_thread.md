# Redacting a text that an imported file has many times takes quadratic time, and withholds its thread
- Status: open
- Kind: crashes and hangs
- Known issue: Redacting a text that an imported file has many times takes quadratic time, and withholds its thread
- Advice: Redact that file by `--path` first
- Scripts: `repeated_secret_in_blob_withholds_thread`
- Finder: a model that tested the cluster
- Trigger: Plain use with an unusual file. A repository has a 10 MB log with the secret in each of 300,000 lines. Run `cdg redact --text`, and download the thread.
- Symptom: The download fails after 100 s with "is being searched for a redacted text". 30,000 lines take 3 s. Without `--no-wait`, the command exited 1 after 98 s with "it was not searched: sync made no progress" and "nothing matches in the 2 searched threads", although it had uploaded redactions. Later scans failed with that timeout too.
- Expected: It is served within seconds. The same text as a message takes 3 s.
- Cause: The scan first uses 45 s of CPU time; not diagnosed. crates/cdg-core/src/write/transaction.rs:357 writes a delta for each 256 ranges, and the node rewrites the blob for each (journal/redaction-sweep.md). That exceeds the scan's 10 s timeout, crates/cdg-index/src/download.rs:24 (read).
- Elsewhere: crates/cdg-host/src/blobs/secret_search.rs:65 erases 8,192 ranges for each attempt of an upload.
- Fix: None yet.
- Test: the scenario, an expected failure
