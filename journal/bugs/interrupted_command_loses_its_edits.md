# An interrupted command lost its edits
- Status: fixed
- Scripts: `interrupted_command_loses_its_edits`
- Finder: a model that checked the fixes of hooks
- Symptom: Without a watcher, a file that a command wrote before Escape had no prompt. No release has this bug.
- Cause: [The fix for escaped calls](escaped_call_takes_edit_of_person.md) compared the interruption with the time of the scan.
- Fix: It is compared with the change times of the files too.
- Test: the scenario of the same name
