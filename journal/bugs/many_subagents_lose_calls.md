# Beyond 128 running calls, the oldest lose their command permanently
- Status: open
- Scripts: `many_subagents_lose_calls`
- Finder: a model that tested the links from edits to prompts
- Symptom: Beyond 128 running calls, the oldest lose their command permanently.
- Cause: `push_recent` drops the oldest open call without writing its pending input. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/links/many_subagents_lose_calls.py`, an expected failure
