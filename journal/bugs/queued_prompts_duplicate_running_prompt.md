# A fourth queued prompt records the running prompt twice, and `cdg revert` then silently omits the turn's later edits
- Status: fixed
- Kind: wrong answers
- Scripts: `queued_prompts_duplicate_running_prompt`
- Finder: a model that tested blame
- Trigger: During a long turn of Claude Code, the person queues four prompts. The turn makes another call before the model receives them.
- Symptom: `cdg log` lists the prompt twice, and the later call descends from the copy. `cdg revert ID` exits 0, removes `first.py` and leaves `second.py`.
- Expected: One message for the turn's prompt, whose revert undoes both calls.
- Cause: The recorder kept four prompts of a conversation, and evicted the oldest even while its turn was running.
- Fix: The limit counts only prompts whose turns have ended.
- Test: the scenario
