# A stale save after two local edits deletes a remote change
- Status: open
- Scripts: `stale_save_after_two_local_edits_deletes_change`
- Finder: a model that checked the fixes
- Symptom: If a program such as `sed -i` edits a file after each of two changes by teammates, saving a buffer that predates both deletes the first change; the history keeps it.
- Cause: `retain_edited_bases` replaces the bases that it has retained for the first change.
- Fix: none attempted.
- Test: the scenario of the same name, an expected failure
