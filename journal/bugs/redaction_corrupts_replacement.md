# Redacting an old secret corrupts the value that replaced it
- Status: fixed
- Scripts: `redaction_corrupts_replacement`
- Finder: a model that tested secrets
- Symptom: After a leaked value was replaced and then redacted, the new value had `*` in place of its punctuation, on disk and in every replica.
- Cause: A diff keeps the characters that the old and the new value share, and the search selected those of the old match by identity.
- Fix: A search omits the characters that a branch head shows outside the secret, and reports 8 or more of them. It cannot see an unsynced replacement. The checkout that wrote one records fewer than 8 shared characters again. With more, also of a typed secret, the file is [quarantined](../quarantine.md). A replacement that no checkout has on disk gets the placeholders, as the redaction names those characters.
- Test: `crates/cdg/tests/worktree/secrets/quarantine.rs`, and the scenario, which runs both twins; `crates/cdg/tests/worktree/secrets/extent.rs`
