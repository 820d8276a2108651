# A clone without git skips a tracked file under a later rule
- Status: fixed
- Scripts: `plain_clone_drops_edit_of_tracked_file`
- Finder: a model that checked fixes
- Symptom: A clone without git skips, with a warning, the edits of an ignored file that git still tracks, if the rule or the file's path is newer than the thread.
- Cause: The cost of the fixes for `plain_clone_uploads_untracked_ignored_file` and `move_with_other_file_uploads_ignored_edit`: the clone cannot tell whether git still tracks the file.
- Fix: The clone had the same evidence as for a file that git no longer tracks, whose edits are private. The owner of the branch now writes a message whenever git starts or stops tracking an ignored file, and clones without git follow it.
- Test: the scenario of the same name, and `admission::a_clone_without_git_follows_what_git_tracks`
