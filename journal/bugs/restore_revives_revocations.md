# A restore revives revoked tokens, deleted threads and redacted secrets
- Status: open
- Kind: security
- Known issue: A restore revives revoked tokens, deleted threads and redacted secrets
- Scripts: `restore_revives_revocations`
- Finder: a model that tested the operator's tools
- Trigger: Revoke a token, delete a thread or redact a text after a backup, and restore that backup with `--previous-dir`.
- Symptom: The token reads the thread and its secret as soon as the nodes start. The audit events that would list what to repeat are lost with the restore.
- Expected: They stay in effect where the old disks or the cluster directory can tell, or the cluster serves nothing until the operator confirms.
- Cause: crates/cdg-server/src/provision.rs:274 writes only the backup's pages; nothing records these actions elsewhere. Read.
- Elsewhere: Retention policies are suspended in the same situation, which is the safe default.
- Fix: None yet.
- Test: the scenario, an expected failure
