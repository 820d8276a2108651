# A tracked `.env.test` is recorded as removed after a move or a switch
- Status: fixed
- Scripts: `tracked_env_file_recorded_as_removed`
- Finder: a model that tested clients and connectors
- Symptom: Only the removal was recorded, and an export deleted the file.
- Cause: Its exemption was dropped with the index entry.
- Fix: The tracked paths that a built-in rule matches are remembered, and a tracked file with the content of a moved one is admitted.
- Test: `private_files::a_tracked_file_that_a_default_rule_matches_survives_a_move_and_a_restore`
