# An ignored file is uploaded if it gets a password and takes the name of a removed template
- Status: open
- Kind: security
- Summary: An ignored copy of a template is uploaded if, between two scans, it gets a password and leaves its directory, and the template of its name is removed
- Known issue: An ignored copy of a recorded template is uploaded if, between two scans, it is saved with a new password and moved out of its directory, and the template, which has the same name, is removed
- Advice: Ignore the file by name
- Scripts: `filled_namesake_leaves_ignored_directory`
- Finder: a model that fixed [the case without a removal](filled_template_leaves_ignored_directory.md)
- Symptom: The cluster serves the password. The build from before 1061f862 fails too.
- Cause: The disk has the same evidence as after a source file is moved and edited while a build removes its copy, which [must be recorded](rebuild_hides_new_source_file.md).
- Fix: None yet. See [the options](../ignored-copies.md).
- Test: the scenario, an expected failure
