# A delayed request revives an allowed fingerprint
- Status: fixed
- Scripts: none
- Finder: a model that read the code of fingerprints
- Symptom: After `--allow` and the redaction of any other text, a delayed copy of the first request set the fingerprint again.
- Cause: Every write deleted the records of removed fingerprints, so their revisions returned to 0.
- Fix: Removed fingerprints are deleted only at the count limit, like expired ones. Cost: one small record for each allowed text.
- Test: `crates/cdg-host/tests/protocol/erasure.rs::a_delayed_request_does_not_revive_a_fingerprint_after_a_write_of_another_one`
