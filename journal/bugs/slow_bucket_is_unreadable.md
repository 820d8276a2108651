# Archived threads cannot be downloaded while the link to the bucket is slow or busy
- Status: fixed
- Kind: crashes and hangs
- Scripts: `slow_bucket_is_unreadable`
- Finder: a model that tested the operator's tools
- Trigger: 24 clients each download an archived thread of 11 MB over the node's 100 Mbit/s link to the bucket. Or one client does over 6 Mbit/s. The node archived them over the same link without an error.
- Symptom: After 60 s, 21 or 22 of 24 have failed with "the bucket does not answer". The single client fails with 0 bytes read. The mock bucket never pauses; 4 clients, or 24 Mbit/s, need 4 s.
- Expected: The downloads finish in about 21 s, or 15 s.
- Cause: A GET had 10 s in all, whatever its progress.
- Fix: A request fails after 10 s without progress, or after 30 minutes. Transfers in progress are limited.
- Test: the scenario `slow_bucket_is_unreadable`
