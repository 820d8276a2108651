# A restore drops an additional administrator token
- Status: fixed
- Scripts: `restore_drops_additional_admin_token`
- Finder: the model that fixed a revived token
- Symptom: A restore drops each additional `*=admin` token of the user `admin` that is older than the file `admin.token`.
- Cause: [That fix](restore_revives_unmarked_admin_token.md) cannot tell such a token from a replaced one. This is a regression from 0.3.
- Fix: An administrator token is no longer a stored one, so a restore keeps all stored tokens. See [the design](../admin-tokens.md). It suspends only those from releases up to 0.3.1, and `cdg token enable` reverses that.
- Test: the scenario of the same name
