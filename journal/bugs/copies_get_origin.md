# Deleting one copy of a common line relinks every other copy to its prompt, as `exact`
- Status: open
- Scripts: `copies_get_origin`
- Finder: a model that tested the links from edits to prompts
- Symptom: Deleting one copy of a common line relinks every other copy to its prompt, as `exact`.
- Cause: A deleted line is never consumed, so every insertion of it counts as a move. No fix has confirmed this.
- Fix: none yet. An attempt gave no origin to a short line that a third file also had. It was reverted: after `cp a.py a_old.py`, a function moved from a.py to b.py lost its prompt, as `exact`.
- Test: `tests/scenarios/links/copies_get_origin.py`, an expected failure
