# Deleting the line before a mixed line cleared its conflict
- Status: fixed
- Scripts: `deleting_previous_line_clears_conflict`
- Finder: a model that tested the core
- Symptom: `RATE = 7` merged to `RATE = 89` with a conflict. After the line above it was deleted, no conflict was listed.
- Cause: Every deletion in the gap before a line counted as an edit of that line.
- Fix: Only those after the last deleted line break do. The stored overlaps have new names, so they are computed again. Cost: the deleted text before each line with edits of several actors is read.
- Test: the scenario of the same name; the model of the property tests has the same rule
