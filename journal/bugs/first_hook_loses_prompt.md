# With `cdg enable`, a conversation's first hook blocks for 20 s, and drops its prompt on any error
- Status: open
- Scripts: `first_hook_loses_prompt`
- Finder: a model that tested the links from edits to prompts
- Symptom: With `cdg enable`, a conversation's first hook waits 20 s for a paused command, and drops its prompt on any setup error.
- Cause: An error of `prepare_hook` returns before any event file is written. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/links/first_hook_loses_prompt.py`, an expected failure
