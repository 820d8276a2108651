# `cdg disable` in one repository stops recording in another that was renamed
- Status: open
- Scripts: `disable_removes_hooks_of_moved_repository`
- Finder: a model that tested the links from edits to prompts
- Symptom: `cdg disable` in one repository stops recording in another that was renamed.
- Cause: `repositories.json` keeps the old path, which then counts as not enabled. Hooks never register the new path. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/links/disable_removes_hooks_of_moved_repository.py`, an expected failure
