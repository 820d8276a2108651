# Replicas with equal deltas differ in a redacted blob
- Status: open
- Scripts: `replicas_differ_in_redacted_blob`
- Finder: a model that read the project's documents and test records
- Symptom: After another thread redacts a shared blob, replicas with equal deltas differ until each has synced, and then report no state hash.
- Cause: The blob is erased without a redaction delta in this thread. No fix has confirmed this.
- Fix: none yet. A delta in every thread that has the blob would not suffice: a replica erases the blob from the project's list even before that delta arrives. Waiting for the delta would keep the secret in threads that the cluster does not know.
- Test: `tests/scenarios/secrets/replicas_differ_in_redacted_blob.py`, an expected failure
