# Hooks name the symlink target of the executable; after an upgrade they exit 127, and `cdg status` has no warning
- Status: open
- Scripts: `hook_program_path_is_stale`
- Finder: a model that tested git and operating system settings
- Symptom: Hooks name the symlink target of the executable; after an upgrade they exit 127, and `cdg status` has no warning.
- Cause: `current_exe()` resolves symlinks, and the health check does not test the saved path. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/environment/hook_program_path_is_stale.py`, an expected failure
