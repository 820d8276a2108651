# An export keeps omitting a file that is no longer ignored
- Status: open
- Scripts: `export_never_adds_omitted_file`
- Finder: a model that checked fixes
- Symptom: An ignored file that one export left out can be silently absent from the next, after `git add -f` or the removal of its rule, if an export was amended or had removed such a path.
- Cause: A regression of the fix for `export_commits_ignored_file`. `list_omitted_paths` in `export/ignored_files.rs` infers the omitted files from a count in the trailer, which does not identify them.
- Fix: none attempted.
- Test: `tests/scenarios/worktree/export_never_adds_omitted_file.py`, an expected failure
