# An edit made during another hook's scan loses its call, and is credited to the person
- Status: open
- Scripts: `edit_during_slow_hook_unlinked`
- Finder: a model that tested the links from edits to prompts
- Symptom: An edit made during another hook's scan loses its call, and is credited to the person.
- Cause: The slow hook appends timed-out events ahead of its own earlier scan, which closes a call that was never scanned. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/links/edit_during_slow_hook_unlinked.py`, an expected failure
