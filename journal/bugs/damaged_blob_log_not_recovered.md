# After damage to the shared blob store, the documented recovery never brings acknowledged blobs back
- Status: open
- Scripts: `damaged_blob_log_not_recovered`
- Finder: a model that tested the local store and the clients
- Symptom: After damage to the shared blob store, the documented recovery never brings acknowledged blobs back.
- Cause: The sync cursor is in the thread's intact store, so nothing is downloaded. `check_integrity` does not check that named blobs exist. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/clients/damaged_blob_log_not_recovered.py`, an expected failure
