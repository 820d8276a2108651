# A restore drops an additional administrator token
- Status: open
- Scripts: `restore_drops_additional_admin_token`
- Finder: the model that fixed a revived token
- Symptom: A restore dropped each additional `*=admin` token of the user `admin` that was older than the file `admin.token`, even if that file was only copied.
- Cause: [That fix](restore_revives_unmarked_admin_token.md) cannot tell such a token from a replaced one. This is a regression from 0.3.
- Fix: Partial. A starting node stores its `admin_token_hash` in the token shard. If the backup has the hash of the current token, a restore keeps the additional ones. Still open otherwise: a token that was configured after the backup and then replaced leaves the same backup and the same `admin.token` as one that was never configured, and must not return. Cost: a token that was created before the backup, configured after it, and replaced by a return to the earlier token is valid after the restore, like any token that was revoked since the backup.
- Test: the scenario `restore_drops_additional_admin_token`, whose case `replaced` is an expected failure
