# A line that two prompts wrote counts as moved
- Status: fixed
- Symptom: Editing or deleting one copy of a line gave its prompt to another prompt's copy.
- Cause: Any recent deletion and insertion of equal lines was a move.
- Fix: A move of stated text needs one prompt or one scan, and a line that is edited in place has not moved.
- Test: `crates/cdg/tests/worktree/origins.rs::a_line_that_another_prompt_writes_too_is_not_moved`
