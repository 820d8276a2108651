# A restore revives an administrator token that was configured after the backup
- Status: fixed
- Scripts: `restore_revives_unmarked_admin_token`
- Finder: a model that tested the operator's tools
- Symptom: A backup was taken between the creation of an administrator token and its configuration. The token was later replaced, and had `*=admin` again after the restore.
- Cause: A restore omitted only the tokens that the backup marks as configured.
- Fix: It also omits each token of the user `admin` with `*=admin` that is older than the file `admin.token`. Cost: such a token that was never configured must be created again, also if that file was only copied without its modification time. [Generations](../admin-tokens.md) have since replaced this.
- Test: the scenario `restore_revives_unmarked_admin_token`
