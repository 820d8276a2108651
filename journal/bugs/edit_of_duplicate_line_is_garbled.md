# A fork's later edit of a deduplicated line lands in another line
- Status: fixed
- Scripts: `edit_of_duplicate_line_is_garbled`
- Finder: a model that tested the merge engine
- Symptom: Changing `import re` to `import regex` put `gex` into the next line.
- Cause: The edit named characters that the first merge had deleted as duplicates.
- Fix: A file that a merge edited or replaced on only one side is merged by path, and is then read whole. Edits that arrive by a sync on one branch still give a conflict.
- Test: `crates/cdg-core/tests/behavior/merges.rs::a_later_edit_of_a_duplicate_applies_to_the_copy_that_stayed`
