# A denied call takes a person's edit during its dialog
- Status: open
- Kind: wrong answers
- Known issue: A denied shell call is the `inferred` cause of a person's save that is scanned during its permission dialog
- Advice: Use `cdg lsp`
- Scripts: `denied_call_takes_edit_of_person`
- Finder: a model that checked the fixes of hooks
- Symptom: A save that is scanned during the permission dialog is attributed to the command that never ran, as `inferred`.
- Cause: No hook says when a command starts.
- Fix: none attempted.
- Test: the scenario of the same name, an expected failure
