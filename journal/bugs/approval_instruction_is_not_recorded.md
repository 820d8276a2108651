# An instruction with an approval is not recorded
- Status: fixed
- Scripts: `approval_instruction_is_not_recorded`
- Finder: a model that checked the fixes of hooks
- Symptom: Text that a person types with an approval in Claude Code is in no message, and the edit that follows it is linked to the earlier prompt.
- Cause: Only [the instruction of a denial](denial_instruction_is_not_recorded.md) is read.
- Fix: The text blocks beside a tool result are an instruction if its `permissionDecision.source` starts with `user`.
- Test: the scenario of the same name
