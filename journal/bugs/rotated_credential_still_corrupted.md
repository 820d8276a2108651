# A redaction misjudges which part of a connection string is secret
- Status: fixed
- Scripts: `rotated_credential_still_corrupted`
- Finder: a model that checked fixes
- Symptom: If a redacted text has a second credential that masking does not recognize, as in `app:PASSWORD@tcp(db)/shop?token=TOKEN`, a checkout whose unsynced edit changed only the first uploads the second again, although the redaction exited 0. If the only synced thread with a redacted connection string was deleted, a never-synced thread that rotated only the password can get asterisks in the rest, as with `?charset=utf8mb4` or spaces.
- Cause: `rotation.rs` decides by shape whether the text that an unsynced edit kept is a credential. It misses a password without `://` and a phrase of plain words, and takes some hosts and options for credentials. Both are regressions of the fix of [password_of_deleted_thread_returns](password_of_deleted_thread_returns.md).
- Fix: The file is [quarantined](../quarantine.md): nothing decides by syntax whether the kept text is secret, so `rotation.rs` is gone. In all 17 templates the disk keeps the value and the cluster gets no erased character, until `cdg add` or `cdg restore`.
- Test: `crates/cdg/tests/worktree/secrets/quarantine.rs`, and the scenario, which runs both twins
