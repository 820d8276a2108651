# An ignored copy of a template is uploaded if it gets a password just before a move
- Status: fixed
- Kind: security
- Scripts: `filled_template_leaves_ignored_directory`
- Finder: a model that tested the fixes of revert, removals, redaction and ignored files
- Symptom: After `sed -i` and `mv private/app.ini config/live.ini`, the cluster serves the password. The build from before 1061f862 keeps the file local.
- Cause: 1061f862 clears a suspect unless its unrecorded text is in the Bloom filter (`may_be` in capture/private_copies.rs). The filter is that of the last scan, so it lacks the new password.
- Fix: A suspect that has any unrecorded text stays listed, since the ignored file may have received that text after the last scan. That reopens [the bug of renamed source files](rebuild_hides_renamed_source_file.md). The exemption for a removed recorded file of the same name remains, and so does [its leak](filled_namesake_leaves_ignored_directory.md). Undoing all of 1061f862 would also have reopened [two leaks](moved_ignored_file_escapes_sketch.md).
- Test: the scenario
