# A clone without git skips a tracked file under a later rule
- Status: open
- Scripts: `plain_clone_drops_edit_of_tracked_file`
- Finder: a model that checked fixes
- Symptom: A clone without git skips, with a warning, the edits of an imported file that gains an ignore rule but stays tracked.
- Cause: The cost of the fix for `plain_clone_uploads_untracked_ignored_file`: the clone cannot tell whether git still tracks the file.
- Fix: None. That fix stays, because its leak was worse.
- Test: the scenario `plain_clone_drops_edit_of_tracked_file`
