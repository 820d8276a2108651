# Replicas with equal deltas differ in a redacted blob
- Status: open
- Kind: wrong answers
- Known issue: After another thread redacts a shared blob, replicas with equal deltas differ until each has synced
- Scripts: `replicas_differ_in_redacted_blob`
- Finder: a model that read the project's documents and test records
- Symptom: After another thread redacts a shared blob, replicas with equal deltas differ until each has synced, and then report no state hash.
- Cause: The blob is erased without a redaction delta in this thread.
- Fix: Partial. The key of a state hash now covers the redactions of other threads, so replicas that have erased the same ranges are compared again. One such redaction had ended all comparisons in the thread. Remaining: the replicas differ until both have synced. No fix keeps all promises. Take two copies of a thread's store that are read-only, of which one shares its blobs with the thread that redacts. That one must lose the bytes, the other cannot learn of it, neither can gain a delta, and both must answer reads. Elsewhere a delta in every thread would change no byte that anyone reads: one replica would still show the secret and the other its placeholders. Waiting for that delta would keep the secret in threads that the cluster does not know.
- Test: `crates/cdg-client/tests/replica.rs::replicas_compare_hashes_if_they_know_the_same_redactions_of_other_threads`; `tests/scenarios/secrets/replicas_differ_in_redacted_blob.py`, an expected failure
