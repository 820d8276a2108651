# `cdg mcp` refuses a call that follows the schema which Gemini CLI shows to its model
- Status: open
- Kind: other
- Known issue: `cdg mcp` refuses a call that follows the schema which Gemini CLI shows to its model
- Advice: Repeat the call without `wait_for_previous`
- Scripts: `mcp_refuses_gemini_call`
- Finder: a model that tested the clients
- Trigger: Gemini CLI adds the optional parameter `wait_for_previous` to each of the five tools, and passes it to the server if the model sets it.
- Symptom: "failed to deserialize parameters: unknown field `wait_for_previous`". Confirmed with Gemini CLI 0.72.0. The same call without it works, so the model can recover.
- Expected: The tool's answer.
- Cause: `deny_unknown_fields` in crates/cdg/src/worktree/mcp.rs:31. Confirmed by the error text.
- Elsewhere: The other four tools: lines 42, 52, 65 and 78.
- Fix: None yet.
- Test: the scenario, an expected failure
