# A fork uploads a file that a later rule of its repository ignores
- Status: open
- Scripts: `fork_uploads_file_ignored_by_later_rule`
- Finder: a model that tested clients
- Symptom: A fork uploads a file although its repository has gained an ignore rule for it since `cdg fork`.
- Cause: `inherit_ignore_rules` in `capture/file_rules.rs` runs only when the fork is created.
- Fix: none attempted.
- Test: `tests/scenarios/secrets/fork_uploads_file_ignored_by_later_rule.py`, an expected failure
