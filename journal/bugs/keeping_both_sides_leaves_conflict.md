# Keeping both sides leaves the conflict
- Status: open
- Scripts: `keeping_both_sides_leaves_conflict`
- Finder: a model that tested the clients and checkouts
- Symptom: A conflict stays after its markers are deleted, if the resolution equals the merged text.
- Cause: The file without markers equals its index entry, so the scan records no resolution. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/worktree/keeping_both_sides_leaves_conflict.py`, an expected failure
