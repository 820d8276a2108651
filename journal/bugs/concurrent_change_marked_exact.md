# A person's change on another line is linked to an `Edit` call as `exact`
- Status: fixed
- Scripts: `concurrent_change_marked_exact`
- Finder: a model that tested the links from edits to prompts
- Symptom: A person's change on another line, saved during an `Edit` call, is linked to that call as `exact`.
- Cause: Stated lines match as substrings anywhere in the file, and the position of `old_string` is not checked for insertions.
- Fix: If the file had the old texts of a call, the call causes only changes on their lines. An insertion of several lines may be as far away as it is long, because a diff can shift it.
- Test: `crates/cdg/tests/worktree/causes.rs::an_inline_edit_does_not_cause_a_similar_change_on_another_line`, and the test after it
