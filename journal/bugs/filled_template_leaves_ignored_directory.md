# An ignored copy of a template is uploaded if it gets a password just before a move
- Status: open
- Kind: security
- Summary: An ignored copy of a recorded template is uploaded if it is saved with a new password and moved out of its directory between two scans
- Known issue: An ignored copy of a recorded template is uploaded if it is saved with a new password and moved out of its ignored directory between two scans
- Advice: Ignore the file by name
- Scripts: `filled_template_leaves_ignored_directory`
- Finder: a model that tested the fixes of revert, removals, redaction and ignored files
- Symptom: After `sed -i` and `mv private/app.ini config/live.ini`, the cluster serves the password. The build from before 1061f862 keeps the file local.
- Cause: 1061f862 clears a suspect unless its unrecorded text is in the Bloom filter (`may_be` in capture/private_copies.rs). The filter is that of the last scan, so it lacks the new password.
- Fix: None yet. Clear a suspect only if a removed recorded file explains it, or if it has little of the removed file's text.
- Test: the scenario, an expected failure
