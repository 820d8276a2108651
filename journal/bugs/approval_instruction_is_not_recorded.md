# An instruction with an approval is not recorded
- Status: open
- Kind: wrong answers
- Known issue: An instruction that is typed with an approval in Claude Code is not recorded, and its edits get the earlier prompt
- Advice: Send it as a prompt
- Scripts: `approval_instruction_is_not_recorded`
- Finder: a model that checked the fixes of hooks
- Symptom: Text that a person types with an approval in Claude Code is in no message, and the edit that follows it is linked to the earlier prompt.
- Cause: Only [the instruction of a denial](denial_instruction_is_not_recorded.md) is read.
- Fix: none. Reading the text blocks beside a tool result whose `permissionDecision.source` starts with `user` passed the scenario, but was too late for a review and is not included.
- Test: the scenario of the same name, an expected failure
