# A queued prompt took the edits of the running turn
- Status: fixed
- Scripts: `queued_prompt_takes_running_edit`
- Finder: a model that tested the clients with interactive Claude Code
- Symptom: After a prompt was typed during a turn, each call was linked to it as `exact`, although the model received it later, or never if it was taken back.
- Cause: Claude Code raises the hook when it queues the prompt, and `find_turn_start` took the turn's last prompt.
- Fix: Such a prompt is the parent only of calls that follow it in the transcript. One that starts the next turn is no longer recorded twice.
- Test: the scenario of the same name
