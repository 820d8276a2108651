# A merge deletes a line that both sides have
- Status: fixed
- Finder: a model that tested the engine
- Symptom: A fork replaced a file, and a conflicting merge left both files on a second fork. Merging that fork later deleted a line that nobody had deleted, in 20 of 20 runs.
- Cause: One merge deleted the line from the old file, because the new one had it. Another copied it to the old file and removed the new one. The last merge took both writes for users'.
- Fix: A merge that leaves an edit in only one of two files also changes that file. No merge then removes it in favor of the other; that is an `edit_remove` conflict.
- Test: `crates/cdg-core/tests/behavior/merge_writes.rs::a_line_stays_if_one_merge_moved_it_to_a_file_that_another_removed`; the merge fuzzer
