# A second merge inserts a line that the fork has deleted
- Status: fixed
- Finder: a model that tested the engine
- Symptom: `main` and a fork added an equal line, and the fork put its own before that. After a merge, the fork deleted its own line. The next merge inserted it again without a conflict.
- Cause: Deleting the duplicate had changed the order of the two lines. The line diff took that for a move, and the merge repaired the union to match it.
- Fix: Each repair must leave every line as often as the counts in the base and the sides permit. Otherwise it is withdrawn, and what is still wrong is a conflict.
- Test: `crates/cdg-core/tests/behavior/merge_writes.rs::a_second_merge_deletes_a_line_that_the_first_reordered`; the merge fuzzer
