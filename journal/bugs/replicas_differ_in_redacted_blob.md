# Replicas with equal deltas differ in a redacted blob
- Status: open
- Scripts: `replicas_differ_in_redacted_blob`
- Finder: a model that read the project's documents and test records
- Symptom: After another thread redacts a shared blob, replicas with equal deltas differ until each has synced, and then report no state hash.
- Cause: The blob is erased without a redaction delta in this thread. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/secrets/replicas_differ_in_redacted_blob.py`, an expected failure
