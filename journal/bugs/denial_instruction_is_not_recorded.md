# An instruction at the permission dialog was not recorded
- Status: fixed
- Scripts: `denial_instruction_is_not_recorded`
- Finder: a model that tested the clients with interactive Claude Code
- Symptom: Text that a person typed with a denial was in no message, and the edit that followed it was linked only to the earlier prompt.
- Cause: No hook reports it, and the transcript has it in a tool result.
- Fix: It is copied from the transcript as the prompt of the turn's later calls. Like other text from a transcript, it is recorded only if a call follows it.
- Test: the scenario of the same name
