# A restore drops an additional administrator token
- Status: open
- Scripts: `restore_drops_additional_admin_token`
- Finder: the model that fixed a revived token
- Symptom: A restore drops each additional `*=admin` token of the user `admin` that is older than the file `admin.token`.
- Cause: [That fix](restore_revives_unmarked_admin_token.md) cannot tell such a token from a replaced one. This is a regression from 0.3.
- Fix: None. The revived token was worse.
- Test: the scenario `restore_drops_additional_admin_token`, an expected failure
