# An equal token in a new line keeps the earlier prompt
- Status: fixed
- Symptom: After `TIMEOUT = 30` became `TIMEOUT = 60` and `PAGE_SIZE = 30`, the last `30` led to the first prompt.
- Cause: The token diff of a block kept tokens across unrelated lines.
- Fix: A token stays only within lines that continue each other.
- Test: `crates/cdg/tests/worktree/line_blame.rs::an_equal_token_in_another_line_belongs_to_the_edit`
