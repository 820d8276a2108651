# A clone without git uploads a file that was untracked and ignored
- Status: open
- Scripts: `plain_clone_uploads_untracked_ignored_file`
- Finder: a model that tested clients
- Symptom: After `git rm --cached` of an imported file and a new ignore rule, a `cdg clone` without git still uploads its edits.
- Cause: Without a repository, `update_forced_flags` in `capture/forced_files.rs` never clears the flag that exempts an imported file from ignore rules.
- Fix: none attempted. A clone without git cannot tell whether git still tracks the file.
- Test: `tests/scenarios/secrets/plain_clone_uploads_untracked_ignored_file.py`, an expected failure
