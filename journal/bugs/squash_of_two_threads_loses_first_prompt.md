# After a squash, a line that a second conversation touched is "not recorded" for the first conversation's characters
- Status: open
- Kind: wrong answers
- Known issue: After a squash, a line that a second conversation touched is "not recorded" for the first conversation's characters
- Scripts: `squash_of_two_threads_loses_first_prompt`
- Finder: a model that tested blame
- Trigger: Conversation 1 adds a function and commits. Conversation 2 changes one token of a line, or runs a formatter, and commits or amends. The git server squashes the branch.
- Symptom: In a plain clone, `not recorded`, with complete coverage. Untouched lines keep the prompt. After `ruff format` or a parameter rename, all three lines of a function lost it. `cdg review` marks such a hunk `not recorded`.
- Expected: The function's name leads to prompt 1, as in the author's checkout, or if both prompts are in one conversation.
- Cause: crates/cdg-index/src/alignment.rs:455 (`link_line`). Thread 2 matches the line, but those segments are its import. Thread 1 matches only equal lines. crates/cdg-api/src/blame/git_history.rs:410 continues only in the squash's parent, never in thread 2's import. Read, not confirmed.
- Elsewhere: `log -L`, `lsp` and `mcp` should share it; not tested.
- Fix: None yet.
- Test: the scenario, an expected failure
