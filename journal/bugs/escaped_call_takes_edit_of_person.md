# A call that Escape had ended took a person's edit
- Status: fixed
- Scripts: `escaped_call_takes_edit_of_person`
- Finder: a model that tested the clients with interactive Claude Code
- Symptom: For 15 minutes after Escape denied or interrupted a shell call, a person's saves were attributed to it, as `inferred`.
- Cause: Escape raises no hook, so the call counted as running.
- Fix: An error result in the transcript makes it a call without a closing hook, which causes only text that its input holds.
- Test: the scenario of the same name
