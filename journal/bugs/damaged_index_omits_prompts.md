# A flipped bit in a running node's index silently omits search results
- Status: open
- Scripts: `damaged_index_omits_prompts`
- Finder: a model that tested the links from edits to prompts
- Symptom: A flipped bit in a running node's index silently omits search results.
- Cause: Checksums are validated only when the worker starts. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/links/damaged_index_omits_prompts.py`, an expected failure
