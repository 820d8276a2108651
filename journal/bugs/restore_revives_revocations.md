# A restore revives revoked tokens, deleted threads and redacted secrets
- Status: fixed
- Kind: security
- Scripts: `restore_revives_revocations`
- Finder: a model that tested the operator's tools
- Trigger: Revoke a token, delete a thread or redact a text after a backup, and restore that backup with `--previous-dir`.
- Symptom: The token reads the thread and its secret as soon as the nodes start. The audit events that would list what to repeat are lost with the restore.
- Expected: They stay in effect where the old disks or the cluster directory can tell, or the cluster serves nothing until the operator confirms.
- Cause: A restore wrote only the pages of the backup, and served them at once.
- Elsewhere: Retention policies are suspended in the same situation, which is the safe default.
- Fix: The restore [reads the old disks](../restored-state.md#what-followed-the-backup), and applies their revocations. It suspends users' tokens and sign-on if those disks have a later deletion or redaction, or are too few to tell. `cdg token enable --all` ends that.
- Test: the scenario, and `restore_suspends_tokens`
