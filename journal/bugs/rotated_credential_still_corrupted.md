# A redaction misjudges which part of a connection string is secret
- Status: open
- Kind: data loss
- Known issue: An unsynced rotation of only the password still gets asterisks in the rest of the redacted text, if that has percent-encoding, an option such as `Trust Server Certificate` after the password, or words outside a URL or an option, as in prose or an unknown command
- Advice: Redact the password alone
- Scripts: `rotated_credential_still_corrupted`
- Finder: a model that checked fixes
- Symptom: If a redacted text has a second credential that masking does not recognize, as in `app:PASSWORD@tcp(db)/shop?token=TOKEN`, a checkout whose unsynced edit changed only the first uploads the second again, although the redaction exited 0. If the only synced thread with a redacted connection string was deleted, a never-synced thread that rotated only the password can get asterisks in the rest, as with `?charset=utf8mb4` or spaces.
- Cause: `rotation.rs` decides by shape whether the text that an unsynced edit kept is a credential. It misses a password without `://` and a phrase of plain words, and takes some hosts and options for credentials. Both are regressions of the fix of [password_of_deleted_thread_returns](password_of_deleted_thread_returns.md).
- Fix: Partial; the reported leaks and corruptions are fixed. The rule listed the shapes that are private, so an unknown shape was uploaded. It now lists the public roles: the scheme, user, host and path of a URL, `name=value` options of plain words without a credential's name, and the name of the replaced credential. Any other word counts as secret. A list of known option names was tried first: a model that checked it found 8 of 10 common connection strings corrupted, and `passport=` and a URL after a bearer token uploaded. Beside words such as `live`, a label may have one name or fewer than 8 other characters. The first version corrupted `live-eu-west-production-billing-` in an existing test, so the names of environments and regions are public too. Cost: an unsynced rotation inside an unknown command or in prose, or behind a label of several names, now gets asterisks, as the expected failures `prose` and `command` and [redaction_corrupts_replacement](redaction_corrupts_replacement.md) show. No rule of shape fixes prose: the kept words of `my dog is called SECRET` are public if they describe a password, and secret if they are a passphrase. Remaining: percent-encoding, and an option with spaces directly after the password, such as `Trust Server Certificate`, still get asterisks, as the expected failure `encoded` shows. Limit: a secret of plain words in a public role, such as a user name, a path or such an option, cannot be told from a public one.
- Test: `tests/scenarios/secrets/rotated_credential_still_corrupted.py`, and the unit test in `rotation.rs`
