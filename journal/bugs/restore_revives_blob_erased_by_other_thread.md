# After a restore, a replica that has erased a blob for another thread's redaction does not erase it on the cluster
- Status: open
- Scripts: `restore_revives_blob_erased_by_other_thread`
- Finder: a model that tested the operator's tools
- Symptom: After a restore, a replica that has erased a blob for another thread's redaction does not erase it on the cluster.
- Cause: On a new timeline a client sends only the redactions in its own deltas. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/operations/restore_revives_blob_erased_by_other_thread.py`, an expected failure
