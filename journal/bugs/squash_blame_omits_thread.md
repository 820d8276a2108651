# After a squash, blame in a clone omits a thread whose lines are not among the 64 longest
- Status: fixed
- Scripts: `squash_blame_omits_thread`
- Finder: a model that tested the links from edits to prompts
- Symptom: After a squash, blame in a clone omits a thread whose lines are not among the 64 longest.
- Cause: The query had fingerprints of only the 64 longest added lines, and need not include the blamed line.
- Fix: Blame also searches for the other blamed lines that have an unlinked character. Cost: one more query for each 64 such lines of a commit.
- Test: `crates/cdg/tests/worktree/project_index.rs::a_squash_leads_to_a_thread_whose_lines_are_not_among_the_longest`
