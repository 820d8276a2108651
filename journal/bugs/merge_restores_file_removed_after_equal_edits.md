# A merge restores a file that the fork has removed after both sides made an equal edit
- Status: open
- Kind: wrong answers
- Summary: A merge restores a file that the fork has removed after both sides made an equal edit
- Known issue: If both sides add an equal line and are merged, and the fork then removes that file, about half of the next merges keep the file with an `edit_remove` conflict. A file that the fork has renamed to that path collides with it
- Advice: Remove the restored file again
- Scripts: `merge_restores_file_removed_after_equal_edits`
- Finder: a model that tested the fixes of merges and comments
- Symptom: `edit_remove` in 16 of 24 threads, and `a.py~ID` with `path_collision` in 11 of 24, although the target's text equals the base's. A line-based three-way merge removes the file.
- Cause: Inferred from the rate, not traced. The random actor IDs decide which duplicate the first merge keeps. If it keeps the target's, the fork's removal has not seen that insertion. The fix of `merge_restores_replaced_file` (45eda07c) covers only files that the target has not changed.
- Fix: None yet. An insertion that a merge has kept instead of a duplicate counts as seen by whoever saw that duplicate.
- Test: the scenario, an expected failure
