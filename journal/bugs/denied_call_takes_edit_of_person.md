# A denied call takes a person's edit during its dialog
- Status: fixed
- Scripts: `denied_call_takes_edit_of_person`
- Finder: a model that checked the fixes of hooks
- Symptom: A save that is scanned during the permission dialog is attributed to the command that never ran, as `inferred`.
- Cause: No hook says when a command starts.
- Fix: A link to a call is shown as `unknown`, with that candidate, until the call completes. See [the design](../causes-and-proofs.md).
- Test: the scenario of the same name, and `causes::a_call_that_never_completes_is_only_a_candidate_and_has_no_input`
