# A stash that the next conversation pops loses its prompt
- Status: open
- Scripts: `stash_loses_prompt_in_next_thread`
- Finder: a model that tested the links from edits to prompts
- Symptom: A stash that the next conversation pops loses its prompt.
- Cause: The causes of unscanned edits, and renames, stay with their thread, and an origin needs that thread's store, which may be pruned. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/links/stash_loses_prompt_in_next_thread.py`, an expected failure
