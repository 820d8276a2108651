# A restore revives an administrator token after a return to the original one
- Status: fixed
- Scripts: `restore_revives_reverted_admin_token`
- Finder: a model that checked the fixes
- Symptom: If a backup runs between creating and configuring an administrator token, and you later return to the original token, a restore makes the replaced one valid again.
- Cause: A regression of the fix for `restore_drops_additional_admin_token`. `ReplacedTokenFilter` keeps a token that was created while the current hash was configured.
- Fix: [That change](restore_drops_additional_admin_token.md) was undone. [Generations](../admin-tokens.md) have since replaced this.
- Test: the scenario of the same name
