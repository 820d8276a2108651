# One small `--keep` shortens the retention of later backups
- Status: fixed
- Scripts: `one_keep_shortens_later_retention`
- Finder: a model that checked fixes
- Symptom: After one run with `--keep 1`, each scheduled run without the option deleted the previous generation.
- Cause: A regression of the fix for `recovery_steps_prune_backups`, which made any stored count the default.
- Fix: The default is never below 7.
- Test: the scenario `one_keep_shortens_later_retention`
