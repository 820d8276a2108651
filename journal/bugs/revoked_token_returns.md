# A delayed request made a revoked token valid again
- Status: fixed
- Scripts: `revoked_token_returns`
- Finder: a model that tested the cluster
- Symptom: A token worked again seconds after `cdg token revoke`, when the first copy of its creation arrived.
- Cause: A creation was an unconditional write, and a revocation left no record.
- Fix: A revocation stores a tombstone, which overrides any record of the token. It costs 66 bytes for each revoked token; nodes of 0.3 ignore it. A change of the membership names the index that its command has read, and has no effect at another. A model that checked this fix showed that a delayed `cdg redact --allow` removed a later redaction's fingerprint. So each write of a fingerprint names its revision. That adds a request tag, a response tag and a trailing field of the stored value, and a round trip for a known text. If a node of 0.3 refuses the tag, the client writes without the condition.
- Test: `crates/cdg/tests/cluster/revocation.rs::delayed_creation_does_not_undo_a_revocation`, `delayed_addition_does_not_undo_a_later_change_of_the_node`, `delayed_allowance_does_not_undo_a_later_redaction`
