# The edits of a background command of `copilot -p` are blamed on the person
- Status: open
- Kind: wrong answers
- Known issue: The edits of a background command of `copilot -p` are blamed on the person
- Scripts: `copilot_turn_end_ends_background_command`
- Finder: a model that tested blame
- Trigger: The model starts a command with `mode: async`, and ends its reply to wait for it. Copilot CLI sends `agentStop`, and `sessionEnd` with the reason `complete`. It then waits for the command, and continues the same session with a notification.
- Symptom: Blame names the user, and "Changed on disk ... by no recorded tool call". Confirmed with Copilot CLI 1.0.102, after `cdg init` and after `cdg enable`. Its interactive mode was not run.
- Expected: The command's edits lead to its call and prompt.
- Cause: crates/cdg-worktree/src/agents/copilot.rs:18 takes each `sessionEnd` for the end of the session, which ends its background calls. Confirmed by the real payloads.
- Elsewhere: A background subagent's edit calls kept their prompt.
- Fix: None yet.
- Test: the scenario, an expected failure
