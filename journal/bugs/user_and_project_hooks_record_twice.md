# With user hooks and project hooks, each prompt is recorded twice and each call three times
- Status: fixed
- Kind: wrong answers
- Scripts: `user_and_project_hooks_record_twice`
- Finder: a model that tested blame
- Trigger: Run `cdg enable`, then `cdg hook install` in that repository, and use Gemini CLI or Copilot CLI. Each agent runs both hooks.
- Symptom: Two prompts, and three calls. With Copilot CLI 1.0.102 itself, a shell edit also lost its link: its author was `unknown`. Gemini CLI 0.72.0 has the duplicates too, and OpenCode 1.19.6 has two prompts.
- Expected: One message for each prompt and call.
- Cause: These payloads have no IDs, so crates/cdg-worktree/src/hooks/payload.rs:157 assigns a new one in each hook. The two commands differ by `--if-enabled`, so the agent runs both. Read; the control agrees.
- Fix: In an enabled repository, the project's hook of such an agent does nothing if the user's settings have one too. The reverse would record nothing in a directory whose project hooks are not trusted.
- Test: the scenario
