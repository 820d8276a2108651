# A killed hook detaches a turn from the prompt that it has saved
- Status: fixed
- Kind: wrong answers
- Scripts: `killed_hook_detaches_saved_prompt`
- Finder: a model that tested the fixes of revert, holds, removals and blame
- Symptom: Blame ends at the call.md. The script uses Gemini CLI's payloads; the other agents take the same path. With `cdg init` instead of `cdg enable` it is intermittent.
- Cause: e80cd201 assumes that a remaining marker is harmless "because its prompt is not older than it". But `capture_input` generates the event's ID before `prepare_hook`, and creates the marker after it. `append_unspooled_events` gives the prompt the time of that ID, so `remove_superseded_prompts` removes the marker's own prompt.
- Fix: The marker has the time of the event's ID.
- Test: the scenario
