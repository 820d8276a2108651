# A node that started with a wrong clock never erases later copies of a secret
- Status: fixed
- Scripts: `fingerprint_uses_start_clock`
- Finder: a model that tested the cluster
- Symptom: A later upload of a redacted text stayed readable, although the clock had been corrected.
- Cause: The host's Unix time was the clock at its start plus the monotonic time, so it stored fingerprints that had already expired. A host whose clock was far ahead also deleted the project's other fingerprints.
- Fix: The host reads the clock when it needs it. Expired fingerprints are deleted only when the project reaches its limit of 4,096, so their keyed hashes stay longer.
- Test: `crates/cdg-host/tests/protocol/erasure.rs::fingerprints_follow_the_clock_and_a_renewal_after_the_expiry_needs_another_scan`
- Scenario: keep
