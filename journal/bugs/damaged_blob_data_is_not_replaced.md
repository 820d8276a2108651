# A damaged blob in the shared store is never replaced
- Status: open
- Kind: crashes and hangs
- Known issue: After damage to a file in `.git/cdg/blobs/data`, commands that read that blob fail, also in new threads, and no sync replaces it
- Advice: Run `cdg sync`, move `.git/cdg` away, and run `cdg clone THREAD .`
- Scripts: `damaged_blob_data_is_not_replaced`
- Finder: a model that tested the operator's tools
- Symptom: After one flipped bit in `blobs/data`, `cdg verify` failed, and so did `cdg status` in a new thread, although git and the cluster had the blob.
- Cause: The store still lists the blob, so neither a sync nor an import stores it again.
- Fix: None attempted.
- Test: the scenario `damaged_blob_data_is_not_replaced`, an expected failure
