# An edit made during another hook's scan loses its call, and is credited to the person
- Status: fixed
- Scripts: `edit_during_slow_hook_unlinked`
- Finder: a model that tested the links from edits to prompts
- Symptom: An edit made during another hook's scan loses its call, and is credited to the person.
- Cause: The slow hook follows the timed-out events in the spool, and its scan, which preceded them, closed their call.
- Fix: An event has the start time of its scan, and closes only the unscanned calls that had ended by then.
- Test: `tests/scenarios/links/edit_during_slow_hook_unlinked.py`
- Scenario: keep
