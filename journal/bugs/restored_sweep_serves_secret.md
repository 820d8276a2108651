# After a restore, `cdg redact --no-wait` says that a secret is no longer served while every clone gets it
- Status: open
- Kind: security
- Known issue: After a restore, `cdg redact --no-wait` says that a secret is no longer served while every clone gets it
- Scripts: `restored_sweep_serves_secret`
- Finder: a model that tested secrets and access
- Trigger: A redaction runs during a backup, after a shard's logs were copied. That generation is restored, and the redaction is repeated as the guide says.
- Symptom: 20 of 20 new clones get the secret, and `cdg_pending_erasures` is 0.
- Expected: Once the command says so, no download has the text.
- Cause: crates/cdg-server/src/backup/writer.rs:240 copies the logs before the `f` keys, and checks erasures only within a section. The generation has unredacted logs, the fingerprint and a finished sweep. crates/cdg-host/src/fingerprints.rs:523 takes the repetition for a renewal, and starts no sweep. Read.
- Elsewhere: `expired_thread_survives_restore` and `restored_thread_never_expires` come from the same order. A fingerprint that 0.3.1 sets after a rollback counts as a renewal too (read).
- Fix: None yet.
- Test: the scenario, an expected failure
