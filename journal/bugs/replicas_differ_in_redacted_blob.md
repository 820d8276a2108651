# Replicas with equal deltas differ in a redacted blob
- Status: open
- Kind: wrong answers
- Known issue: After another thread redacts a shared blob, replicas with equal deltas differ until each has synced
- Scripts: `replicas_differ_in_redacted_blob`
- Finder: a model that read the project's documents and test records
- Symptom: After another thread redacts a shared blob, replicas with equal deltas differ until each has synced, and then report no state hash.
- Cause: The blob is erased without a redaction delta in this thread.
- Fix: Partial. The key of a state hash now covers the redactions of other threads, so replicas that have erased the same ranges are compared again. One such redaction had ended all comparisons in the thread. Remaining: the replicas differ until both have synced. No fix keeps all promises. Take two copies of a thread's store that are read-only, of which one shares its blobs with the thread that redacts. That one must lose the bytes, the other cannot learn of it, neither can gain a delta, and both must answer reads. Elsewhere a delta in every thread would change no byte that anyone reads: one replica would still show the secret and the other its placeholders. Waiting for that delta would keep the secret in threads that the cluster does not know.
- Proof: A replica that has not synced receives nothing, whether or not another thread has redacted the blob, so it shows the same bytes in both cases. One that has synced must show placeholders. A delta for the redaction in every thread would make their versions differ, but would change no byte that either shows.
- Safe outcome: Replicas with equal deltas and equal redactions are equal, the state hash covers both, and one sync ends the difference.
- Test: `crates/cdg-client/tests/replica.rs::replicas_compare_hashes_if_they_know_the_same_redactions_of_other_threads`, and the scenario, which runs both twins
- Review: accepted by a model that did not write it: no message reaches the offline replica in either history. The scenario reads it before and after the redaction, and one sync ends the difference.
- Reopened: This was a limit, but its proof assumes the present design. The host could append a redaction delta to each affected thread, so that replicas with different bytes also have different versions. Stores that share blobs with the redacting thread would need that delta locally. That has not been tried. The case `unsynced` is the expected failure, and the others still check the safe outcome.
