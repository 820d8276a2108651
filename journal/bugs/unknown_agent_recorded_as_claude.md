# Another agent's call was recorded as Claude's, and its edit as the person's
- Status: fixed
- Finder: a model that tested other agents' payloads
- Symptom: Copilot CLI runs the hooks in Claude Code's settings. Its `Edit` has other parameters, so the call had the author `claude` and the edit had no call.
- Cause: The argument of `cdg hook` was taken for the identity of the caller, and an edit call without a known path wrote nothing.
- Fix: A payload is the agent's only if it names a transcript in the agent's directory, or has nothing that the agent does not send. Other sessions have the author `unknown-agent`, and a call with unknown parameters may write any file. A program that sends exactly Claude Code's payloads without a transcript cannot be told from it.
- Test: `crates/cdg/tests/worktree/foreign_agents.rs`
