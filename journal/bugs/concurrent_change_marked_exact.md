# A person's change on another line is linked to an `Edit` call as `exact`
- Status: fixed
- Scripts: `concurrent_change_marked_exact`, `shifted_insertion_loses_prompt`
- Finder: a model that tested the links from edits to prompts
- Symptom: A person's change on another line, saved during an `Edit` call, is linked to that call as `exact`.
- Cause: Stated lines match as substrings anywhere in the file, and the position of `old_string` is not checked for insertions.
- Fix: If the file had the old texts of a call, a change within a line must be on one of their lines. Applying that to whole lines too was tried: they lost their link when a diff or a formatter shifted them (`shifted_insertion_loses_prompt`, found by a model that checked the fix).
- Test: `crates/cdg/tests/worktree/causes.rs::an_inline_edit_does_not_cause_a_similar_change_on_another_line`, and the test after it
