# After a restore, `cdg redact --no-wait` says that a secret is no longer served while every clone gets it
- Status: fixed
- Kind: security
- Scripts: `restored_sweep_serves_secret`
- Finder: a model that tested secrets and access
- Trigger: A redaction runs during a backup, after a shard's logs were copied. That generation is restored, and the redaction is repeated as the guide says.
- Symptom: 20 of 20 new clones get the secret, and `cdg_pending_erasures` is 0.
- Expected: Once the command says so, no download has the text.
- Cause: A backup copies the logs before the catalog and the sweeps. So a generation had unredacted logs beside a finished sweep, and the repeated command counted as a renewal.
- Elsewhere: `expired_thread_survives_restore` and `restored_thread_never_expires` come from the same order. A fingerprint that 0.3.1 sets after a rollback counts as a renewal too (read).
- Fix: The restore [corrects each shard](../restored-state.md#one-consistent-shard): every sweep is unfinished again, so a thread that it had not covered when its log was copied is searched before it is served.
- Test: the scenario
