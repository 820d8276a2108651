# A merge detaches comments on duplicated text
- Status: open
- Scripts: `merge_detaches_comment_on_duplicate`
- Finder: a model that tested the core
- Symptom: A merge detaches or hides the comments on text that both branches added.
- Cause: The merge deletes one copy, and records no mapping to the kept one. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/engine/merge_detaches_comment_on_duplicate.py`, an expected failure
