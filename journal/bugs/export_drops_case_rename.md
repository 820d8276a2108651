# An export omitted a case-only rename under `core.ignoreCase`
- Status: fixed
- Scripts: `export_drops_case_rename`
- Finder: a model that tested git and operating system settings
- Symptom: The commit kept the old name.
- Cause: `git fast-import` compares names without case under that setting.
- Fix: It runs with `core.ignoreCase=false`.
- Test: `crates/cdg/tests/worktree/exports.rs::an_export_replaces_a_file_by_a_directory_and_changes_the_case_of_a_name`
