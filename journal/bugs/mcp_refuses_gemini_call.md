# `cdg mcp` refuses a call that follows the schema which Gemini CLI shows to its model
- Status: fixed
- Kind: other
- Scripts: `mcp_refuses_gemini_call`
- Finder: a model that tested the clients
- Trigger: Gemini CLI adds the optional parameter `wait_for_previous` to each of the five tools, and passes it to the server if the model sets it.
- Symptom: "failed to deserialize parameters: unknown field `wait_for_previous`". Confirmed with Gemini CLI 0.72.0. The same call without it works, so the model can recover.
- Expected: The tool's answer.
- Cause: `deny_unknown_fields` in crates/cdg/src/worktree/mcp.rs:31. Confirmed by the error text.
- Fix: Each tool accepts and ignores that parameter. Other unknown ones are still refused, so that a misspelled filter cannot change an answer silently.
- Test: the scenario
