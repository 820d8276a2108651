# Hooks name the symlink target of the executable
- Status: fixed
- Scripts: `hook_program_path_is_stale`
- Finder: a model that tested git and operating system settings
- Symptom: After an upgrade removed that target, hooks exited 127 and `cdg status` had no warning.
- Cause: `current_exe` resolves symlinks.
- Fix: Hooks name the path by which cdg was started. `cdg status` reports a hook program that does not exist.
- Test: `crates/cdg/tests/worktree/hook_settings.rs::hooks_name_the_symlink_of_the_program_and_status_reports_its_absence`
