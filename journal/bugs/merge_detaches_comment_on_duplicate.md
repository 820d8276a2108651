# A merge detaches the comments on text that both branches added
- Status: fixed
- Scripts: `merge_detaches_comment_on_duplicate`
- Finder: a model that tested the merge engine
- Symptom: A comment was listed as deleted, or not at all, although its line was in the file.
- Cause: Its anchors were in the copy that the merge deleted.
- Fix: A listing finds the comment's lines, as they were at the comment or just before the merge, in the merge's result. It follows them from there, also through renames and further merges. Anchors and state hashes do not change. If a commented file is removed, a listing reads the paths of all file records. The model test follows copies only within a file.
- Test: `crates/cdg-core/tests/behavior/merges.rs::a_comment_on_a_duplicate_covers_the_copy_that_stayed`, `a_comment_follows_its_copy_through_edits_renames_and_further_merges`, `a_comment_follows_a_copy_that_was_renamed_before_the_merge`
