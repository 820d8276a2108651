# The edits of `/subtask` got the previous prompt
- Status: fixed
- Scripts: `subtask_gets_previous_prompt`
- Finder: a model that tested the clients with interactive Claude Code
- Symptom: They were linked as `exact` to an unrelated prompt.
- Cause: The command raises no prompt hook, and `find_ancestors` fell back to a prompt of any turn.
- Fix: In Claude Code, the fallback must have the subagent's turn. Otherwise the request is copied from the subagent's transcript, with the agent's preamble.
- Test: the scenario of the same name
