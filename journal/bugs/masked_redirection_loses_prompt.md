# A masked redirection loses its prompt
- Status: fixed
- Scripts: `masked_redirection_loses_prompt`
- Finder: a model that checked the fixes of checkouts
- Symptom: `echo password=VALUE>>file` had no cause. No release has this bug.
- Cause: The mask covered the redirection, so [the command seemed only to read](typing_linked_to_shell_call.md).
- Fix: A command with a mask may write.
- Test: the scenario `masked_redirection_loses_prompt`
- Scenario: keep
