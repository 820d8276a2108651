# A merge detaches the comments on text that both branches added
- Status: open
- Scripts: `merge_detaches_comment_on_duplicate`
- Finder: a model that tested the merge engine
- Symptom: A comment was listed as deleted, or not at all, although its line was in the file.
- Cause: Its anchors were in the copy that the merge deleted.
- Fix: A listing finds the comment's lines in the merge's result, and follows them from there. Anchors and state hashes do not change. Remaining: the comment counts as deleted if its line changed between the comment and the merge, if a later merge deletes that copy too, or if the file that stayed is renamed.
- Test: `crates/cdg-core/tests/behavior/merges.rs::a_comment_on_a_duplicate_covers_the_copy_that_stayed`; `tests/scenarios/engine/merge_detaches_comment_on_duplicate.py`, an expected failure for the changed line and the rename
