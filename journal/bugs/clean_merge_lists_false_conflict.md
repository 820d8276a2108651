# A clean merge lists a conflict
- Status: open
- Scripts: `clean_merge_lists_false_conflict`
- Finder: a model that tested the core
- Symptom: If a fork edits beside a change that both branches made, a merge reports no conflict, but every replica lists one.
- Cause: `has_conflicting_pair` takes two edits beside the deleted duplicate for unchecked ones. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/engine/clean_merge_lists_false_conflict.py`, an expected failure
