# A clean merge with a replaced file shows a comment's unchanged line as deleted
- Status: fixed
- Kind: wrong answers
- Scripts: `merge_with_replaced_file_detaches_comment`
- Finder: a model that tested merges
- Trigger: A branch replaces a file by `remove_file` and `create_file`. `renamed`: a fork adds a line, comments on it, renames the file, and is merged into that branch. `replaced_twice`: two branches replace the file, the first comments on its new line, and a third branch that deleted another line merges both.
- Symptom: Length 0 and `deleted_text`, also on a new replica.
- Expected: The comment covers its line, which the result has once and unchanged.
- Cause: The file that stayed was guessed from paths, and a merge renames that file only after the removal.
- Fix: The merge's record of the replacement names the file. Paths remain the fallback for removals without one, as in release 0.3.
- Test: the scenario
