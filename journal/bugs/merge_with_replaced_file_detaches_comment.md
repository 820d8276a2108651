# A clean merge with a replaced file shows a comment's unchanged line as deleted
- Status: open
- Kind: wrong answers
- Known issue: A clean merge with a replaced file shows a comment's unchanged line as deleted
- Advice: Edit a file instead of removing and creating it
- Scripts: `merge_with_replaced_file_detaches_comment`
- Finder: a model that tested merges
- Trigger: A branch replaces a file by `remove_file` and `create_file`. `renamed`: a fork adds a line, comments on it, renames the file, and is merged into that branch. `replaced_twice`: two branches replace the file, the first comments on its new line, and a third branch that deleted another line merges both.
- Symptom: Length 0 and `deleted_text`, also on a new replica.
- Expected: The comment covers its line, which the result has once and unchanged.
- Cause: read only. `cdg-core/src/query/comment_copies.rs:212-276` guesses the remaining file from paths instead of reading the merge's replacement record. At line 263 the kept file still has its old path, because the merge renames it after the removal, and `is_merge_write` counts only for imports. `replaced_twice` is not diagnosed.
- Elsewhere: `find_remaining_copy` and `list_comments` with `path` use the same guess.
- Fix: None yet.
- Test: the scenario, an expected failure
