# A fourth queued prompt records the running prompt twice, and `cdg revert` then silently omits the turn's later edits
- Status: open
- Kind: wrong answers
- Known issue: A fourth queued prompt records the running prompt twice, and `cdg revert` then silently omits the turn's later edits
- Advice: Queue at most three prompts
- Scripts: `queued_prompts_duplicate_running_prompt`
- Finder: a model that tested blame
- Trigger: During a long turn of Claude Code, the person queues four prompts. The turn makes another call before the model receives them.
- Symptom: `cdg log` lists the prompt twice, and the later call descends from the copy. `cdg revert ID` exits 0, removes `first.py` and leaves `second.py`.
- Expected: One message for the turn's prompt, whose revert undoes both calls.
- Cause: crates/cdg-worktree/src/sessions/state.rs:16 and `add_prompt` keep four prompts of a conversation, and evict the oldest even while its turn is running. `write_transcript_messages` (sessions/messages.rs) then appends it again from the transcript. The boundary confirms it.
- Elsewhere: `evict_idle`, in the same file, does protect conversations with open calls.
- Fix: None yet.
- Test: the scenario, an expected failure
