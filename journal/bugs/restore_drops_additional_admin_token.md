# A restore drops an additional administrator token
- Status: fixed
- Scripts: `restore_drops_additional_admin_token`
- Finder: the model that fixed a revived token
- Symptom: A restore drops each additional `*=admin` token of the user `admin` that is older than the file `admin.token`.
- Cause: [That fix](restore_revives_unmarked_admin_token.md) cannot tell such a token from a replaced one. This is a regression from 0.3.
- Fix: A first one was tried and undone. Nodes stored their `admin_token_hash` in the token shard, and a restore kept the additional tokens if the backup had the current hash. That revived a token that was configured after the backup and then replaced by a return to the earlier one (`restore_revives_reverted_admin_token`). That history and a mere `touch` of `admin.token` leave the same backup and the same file, and need opposite answers. The revived token is worse. So both twins now suspend the token: the restore names it, `cdg token list` shows it, and `cdg token enable` reverses that.
- Test: the scenario of the same name, and its twin `restore_revives_reverted_admin_token`
