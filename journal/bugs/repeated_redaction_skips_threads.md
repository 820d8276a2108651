# `cdg redact --text` skips other threads if the text was redacted over 90 days ago
- Status: fixed
- Scripts: `repeated_redaction_skips_threads`
- Finder: a model that tested the cluster
- Symptom: The command exited with 0, and 20 of 20 other threads kept the text.
- Cause: The digest in a scan's checkpoint included expired fingerprints, for which the scan had not searched.
- Fix: A checkpoint has the digest of the active fingerprints. The checkpoints of 0.3 no longer match, so projects with a fingerprint are scanned once more after the upgrade.
- Test: `crates/cdg-host/tests/protocol/erasure.rs::fingerprints_follow_the_clock_and_a_renewal_after_the_expiry_needs_another_scan`
- Scenario: keep
