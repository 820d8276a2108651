# A denied call takes a person's edit during its dialog
- Status: open
- Scripts: `denied_call_takes_edit_of_person`
- Finder: a model that checked the fixes of hooks
- Symptom: A save during the permission dialog is attributed to the command that never ran, as `inferred`. Without a watcher, so is a directory that is moved in after the denial.
- Cause: No hook says when a command starts, and `list_candidates` treats a denial like [an interruption](interrupted_command_loses_its_edits.md). Moved files keep their change times.
- Fix: none attempted.
- Test: the scenario of the same name, an expected failure
