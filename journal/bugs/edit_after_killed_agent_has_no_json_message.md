# JSON blame has no message for an edit after an agent was killed
- Status: open
- Kind: other
- Summary: While a killed agent's shell call is open, `cdg blame --json` of a person's edit has candidates and no message.
- Known issue: For 24 hours after an agent is killed in a shell call, `cdg blame --json` has an empty `messages` for a person's edit
- Advice: Treat an empty `messages` with `candidates` as a change on disk
- Scripts: `edit_after_killed_agent_has_no_json_message`
- Finder: a model that tested the fixes of deferred changes, ignored files and revert
- Symptom: `messages` is empty. Without the call it has one `system` message. journal/bugs/edit_after_killed_agent_has_no_message.md names this gap. 0.4.0 fails too, but there it lasted 15 minutes.
- Cause: The edit has a link that counts only once the call completes, and so no `system` message. 8f732aaa and d0ab5648 changed only the text output.
- Fix: None yet. Give such an edit a `system` message that counts until the call completes.
- Test: the scenario, an expected failure
