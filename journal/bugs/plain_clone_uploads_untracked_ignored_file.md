# A clone without git uploads a file that was untracked and ignored
- Status: fixed
- Scripts: `plain_clone_uploads_untracked_ignored_file`
- Finder: a model that tested clients
- Symptom: After `git rm --cached` of an imported file and a new ignore rule, a `cdg clone` without git still uploads its edits.
- Cause: Without a repository, `update_forced_flags` in `capture/forced_files.rs` never clears the flag that exempts an imported file from ignore rules.
- Fix: A clone without git exempts an imported file only if the import's own rules match it. Cost: it skips, with a warning, the edits of a file that git still tracks under a later rule. A clone that an earlier release made keeps its flags.
- Test: the scenario `plain_clone_uploads_untracked_ignored_file`
