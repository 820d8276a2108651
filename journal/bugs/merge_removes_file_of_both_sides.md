# A merge removes a file that both sides have
- Status: fixed
- Scripts: `merge_removes_file_of_both_sides`
- Finder: a model that tested the merge engine
- Symptom: A file with equal text on both sides was gone, without a conflict.
- Cause: Each side had removed the copy that the other showed.
- Fix: Such files are merged by path, which undoes the removal of one copy.
- Test: `crates/cdg-core/tests/behavior/merges.rs::a_file_stays_if_each_side_removed_the_copy_that_the_other_shows`
