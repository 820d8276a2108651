# An interrupted command loses its edits
- Status: open
- Kind: wrong answers
- Known issue: If Escape interrupts a command before a scan, the text that it wrote has no prompt, unless its input holds it
- Advice: Keep `cdg watch` running
- Scripts: `interrupted_command_loses_its_edits`
- Finder: a model that checked the fixes of hooks
- Symptom: Without a watcher, a file that a command wrote before Escape has no prompt.
- Cause: [The fix for escaped calls](escaped_call_takes_edit_of_person.md) compares the interruption with the time of the scan.
- Fix: Comparing the files' change times was tried and undone: a denied call then took a save during its dialog, which [can delete a teammate's change](command_during_dialog_deletes_owner_work.md).
- Test: the scenario of the same name, an expected failure
