# A clone without git skips a tracked file under a later rule
- Status: open
- Kind: data loss
- Known issue: A clone without git skips, with a warning, the edits of an ignored file that git still tracks, if the rule or the file's path is newer than the thread
- Advice: Run `cdg add`
- Scripts: `plain_clone_drops_edit_of_tracked_file`
- Finder: a model that checked fixes
- Symptom: A clone without git skips, with a warning, the edits of an ignored file that git still tracks, if the rule or the file's path is newer than the thread.
- Cause: The cost of the fixes for `plain_clone_uploads_untracked_ignored_file` and `move_with_other_file_uploads_ignored_edit`: the clone cannot tell whether git still tracks the file.
- Fix: None is possible from the thread's deltas: they are equal with and without a teammate's `git rm --cached`, and the two cases need opposite answers. Those fixes stay, because their leaks were worse.
- Test: the scenario `plain_clone_drops_edit_of_tracked_file`
