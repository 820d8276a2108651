# A fork does not record a tracked file that a rule matches
- Status: fixed
- Scripts: `merge_drops_tracked_ignored_file`
- Finder: a model that tested checkouts
- Symptom: A merge succeeded without the fork's edits of `.env.test` or a force-added file.
- Cause: A file that a checkout created was never exempt from the rules.
- Fix: It is exempt if it is imported, or if the repository tracks it and no built-in rule matches it. An empty `.env` from a teammate is neither, so a secret in it stays local.
- Test: `private_files::a_fork_records_tracked_files_that_a_rule_matches`
