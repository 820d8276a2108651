# A fork uploads a file that a later rule of its repository ignores
- Status: fixed
- Scripts: `fork_uploads_file_ignored_by_later_rule`
- Finder: a model that tested clients
- Symptom: A fork uploads a file although its repository has gained an ignore rule for it since `cdg fork`.
- Cause: `inherit_ignore_rules` in `capture/file_rules.rs` runs only when the fork is created.
- Fix: Before a fork records a new file, it adds the current `.gitignore` texts of its thread's git checkouts to its retained rules, apart from those that `--reset-ignore-rules` has dropped there.
- Test: the scenario `fork_uploads_file_ignored_by_later_rule`
