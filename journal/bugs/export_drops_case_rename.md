# `cdg export git` omits a case-only rename under `core.ignoreCase`
- Status: open
- Scripts: `export_drops_case_rename`
- Finder: a model that tested git and operating system settings
- Symptom: `cdg export git` omits a case-only rename under `core.ignoreCase`.
- Cause: `git fast-import` inherits the setting, and reuses the old entry. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/environment/export_drops_case_rename.py`, an expected failure
