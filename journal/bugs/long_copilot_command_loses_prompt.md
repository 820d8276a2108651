# What a Copilot CLI command writes after its first 30 s is blamed on the person
- Status: open
- Kind: wrong answers
- Known issue: What a Copilot CLI command writes after its first 30 s is blamed on the person
- Scripts: `long_copilot_command_loses_prompt`
- Finder: a model that tested blame
- Trigger: A foreground `bash` call, such as a build or a code generator, runs for over 30 s. Copilot CLI then sends `postToolUse` with a result that says that it is still running, and the model waits with `read_bash`.
- Symptom: Blame names the user, and "Changed on disk ... by no recorded tool call". Confirmed with Copilot CLI 1.0.102.
- Expected: The command stays a candidate, and its edits lead to the prompt.
- Cause: crates/cdg-worktree/src/agents/copilot.rs:122 takes only `mode: async` for a background command, and ignores `toolResult`. :115 makes `read_bash` read-only. Confirmed by the real payloads.
- Elsewhere: By reading: the input is uploaded at that hook, so a private file that the command writes later does not omit it.
- Fix: None yet.
- Test: the scenario, an expected failure
