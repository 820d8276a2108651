# Archived threads cannot be downloaded while the link to the bucket is slow or busy
- Status: open
- Kind: crashes and hangs
- Known issue: Archived threads cannot be downloaded while the link to the bucket is slow or busy
- Scripts: `slow_bucket_is_unreadable`
- Finder: a model that tested the operator's tools
- Trigger: 24 clients each download an archived thread of 11 MB over the node's 100 Mbit/s link to the bucket. Or one client does over 6 Mbit/s. The node archived them over the same link without an error.
- Symptom: After 60 s, 21 or 22 of 24 have failed with "the bucket does not answer". The single client fails with 0 bytes read. The mock bucket never pauses; 4 clients, or 24 Mbit/s, need 4 s.
- Expected: The downloads finish in about 21 s, or 15 s.
- Cause: crates/cdg-server/src/archive/http_client.rs:37 gives each GET 10 s in all, whatever its progress. service.rs:223 starts five segments of 2 MiB for each reader. They share the link, time out together, and restart from zero. Read; the controls agree.
- Elsewhere: By reading: backups, redaction scans, and a restore's eight concurrent uploads (backup/objects.rs:25).
- Fix: None yet.
- Test: the scenario, an expected failure
