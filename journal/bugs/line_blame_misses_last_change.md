# A line's blame names a formatter, or misses a deletion
- Status: fixed
- Symptom: Added whitespace took a line from its prompt. Removing a guard from a line left it with its older cause.
- Cause: A line meant its newest visible character.
- Fix: Whitespace never counts, and a later deletion does, in threads and in clones.
- Test: `crates/cdg/tests/worktree/line_blame.rs`, and `project_index.rs::a_clone_blames_a_line_on_a_deletion_but_not_on_whitespace`
