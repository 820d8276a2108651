# A prompt that was typed during the last reply was recorded twice
- Status: fixed
- Scripts: none
- Finder: a model that tested the clients with interactive Claude Code
- Symptom: The log had it twice, and `cdg show` of the first had no patch.
- Cause: Its hook has the old turn's ID and its calls a new one, so it was copied again from the transcript.
- Fix: A turn without a hook takes the queued prompt whose text the transcript has.
- Test: the scenario `queued_prompt_takes_running_edit dequeued`
