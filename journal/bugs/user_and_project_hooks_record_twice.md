# With user hooks and project hooks, each prompt is recorded twice and each call three times
- Status: open
- Kind: wrong answers
- Known issue: With user hooks and project hooks, each prompt is recorded twice and each call three times
- Advice: Use either `cdg enable` or `cdg hook install`
- Scripts: `user_and_project_hooks_record_twice`
- Finder: a model that tested blame
- Trigger: Run `cdg enable`, then `cdg hook install` in that repository, and use Gemini CLI or Copilot CLI. Each agent runs both hooks.
- Symptom: Two prompts, and three calls. With Copilot CLI 1.0.102 itself, a shell edit also lost its link: its author was `unknown`. Gemini CLI 0.72.0 has the duplicates too, and OpenCode 1.19.6 has two prompts.
- Expected: One message for each prompt and call.
- Cause: These payloads have no IDs, so crates/cdg-worktree/src/hooks/payload.rs:157 assigns a new one in each hook. The two commands differ by `--if-enabled`, so the agent runs both. Read; the control agrees.
- Elsewhere: `cdg resume` installs the project hooks too, according to docs/guides/prompts.md; not run.
- Fix: None yet.
- Test: the scenario, an expected failure
