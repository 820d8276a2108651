# After a prompt's hook fails on a full disk, blame links that turn's edits to the previous prompt, as `exact`
- Status: open
- Kind: wrong answers
- Known issue: After a prompt's hook fails on a full disk, blame links that turn's edits to the previous prompt, as `exact`
- Scripts: `full_disk_links_edit_to_previous_prompt`
- Finder: a model that tested blame
- Trigger: With Gemini CLI, turn 1 ends normally. The disk is full when prompt 2 is submitted, and has space again before the agent edits.
- Symptom: `cdg blame` names prompt 1, with the certainty `exact`. Only this machine's `cdg status` says that a hook failed.
- Expected: Prompt 2, or no prompt.
- Cause: crates/cdg-worktree/src/sessions/messages.rs:487 takes the conversation's last prompt if the event has no turn ID, although that turn has ended and a failure is noted. Read only.
- Elsewhere: the Copilot CLI, OpenCode and neutral adapters pass no turn ID either (read). Seen twice with Claude Code payloads without `prompt_id`.
- Fix: None yet.
- Test: the scenario, an expected failure
