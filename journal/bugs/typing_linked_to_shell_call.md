# A person's save during an agent's `sleep 1` is attributed to the agent
- Status: open
- Scripts: `typing_linked_to_shell_call`
- Finder: a model that tested the documented limits
- Symptom: A person's save during an agent's shell call is attributed to the agent, as `inferred`.
- Cause: A single running shell call is taken as the cause of any change. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/general/typing_linked_to_shell_call.py`, an expected failure
