# An interrupted command loses its edits
- Status: fixed
- Scripts: `interrupted_command_loses_its_edits`
- Finder: a model that checked the fixes of hooks
- Symptom: Without a watcher, a file that a command wrote before Escape has no prompt.
- Cause: [The fix for escaped calls](escaped_call_takes_edit_of_person.md) compares the interruption with the time of the scan.
- Fix: An interrupted command is the twin of [a denied one](denied_call_takes_edit_of_person.md), so for both, blame names the call and its prompt as the candidate. Comparing the files' change times was tried and undone: a denied call then took a save during its dialog.
- Test: the scenario of the same name, which runs both twins
