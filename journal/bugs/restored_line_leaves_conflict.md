# A conflict stays after a save restores the deleted line
- Status: open
- Kind: wrong answers
- Known issue: Without markers, a conflict stays listed after you save one side, if that only restores a line that the other side deleted beside it
- Advice: Run `cdg resolve`
- Scripts: `restored_line_leaves_conflict`
- Finder: a model that fixed stale saves
- Symptom: One side deletes a line, and the other edits the next. After the second side's text is saved, the conflict is still listed. In a random test, 58 of 1,750 conflicts stayed after one side was saved.
- Cause: Presumably as in [the case with markers](choosing_one_side_leaves_conflict.md): the restored line is outside the recorded region.
- Fix: none attempted. Counting edits beside a region had cleared real conflicts.
- Test: the scenario of the same name, an expected failure
