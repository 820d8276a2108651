# A stash that the next conversation pops loses its prompt
- Status: fixed
- Scripts: `stash_loses_prompt_in_next_thread`
- Finder: a model that tested the links from edits to prompts
- Symptom: A stash that the next conversation pops loses its prompt.
- Cause: The causes of unscanned edits, and renames, stayed with their thread, and an origin needs that thread's store, which pruning deleted.
- Fix: The next thread takes over both, and copies an unscanned edit's messages when git restores one of its lines. Pruning keeps a thread while git has a stash from it that is less than 30 days old. Cost: that thread's disk space.
- Test: `tests/scenarios/links/stash_loses_prompt_in_next_thread.py`
- Scenario: keep
