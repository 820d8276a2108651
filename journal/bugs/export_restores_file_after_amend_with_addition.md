# An export brings back a file that an amend removed
- Status: open
- Scripts: `export_restores_file_after_amend_with_addition`
- Finder: a model that checked fixes
- Symptom: If an amend of an export removes one file and adds one that was left out as ignored, the next export brings the removed file back.
- Cause: A regression of the fix for `export_commits_ignored_file`. `list_omitted_paths` finds the count of omitted files unchanged, although the set differs.
- Fix: none attempted.
- Test: `tests/scenarios/worktree/export_restores_file_after_amend_with_addition.py`, an expected failure
