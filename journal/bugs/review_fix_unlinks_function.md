# A reviewer's fix unlinks the other lines
- Status: fixed
- Symptom: After one digit changed, a function's untouched lines were `not recorded` in a clone.
- Cause: The changed line split the matching lines into runs that were each too short to count.
- Fix: A run continues over up to three changed lines of a block that both sides added, and a revised line counts as committed.
- Test: `crates/cdg/tests/worktree/project_index.rs::a_reviewers_change_leaves_the_other_lines_linked`
