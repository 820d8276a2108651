# A fork regains a rule that it has reset
- Status: fixed
- Scripts: `fork_regains_reset_ignore_rule`
- Finder: a model that checked fixes
- Symptom: An unrelated edit of the checkout's `.gitignore` made a fork ignore files again.
- Cause: A regression of the fix for `fork_uploads_file_ignored_by_later_rule`, which compared whole texts.
- Fix: The fork remembers each dropped rule.
- Test: the scenario `fork_regains_reset_ignore_rule`
