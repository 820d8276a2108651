# `cdg revert` is quadratic in the files that the prompt has changed
- Status: open
- Kind: crashes and hangs
- Known issue: `cdg revert` is quadratic in the files that the prompt has changed
- Advice: Use git to undo an edit of thousands of files
- Scripts: `revert_is_quadratic_in_files`
- Finder: a model that tested checkouts
- Trigger: One call, such as a codemod, changes a line in many files. Revert its prompt.
- Symptom: 0.12 to 0.19 s of CPU time for 300 files, and 5 to 16 s for 3,000, also with `--dry-run`. By that growth, 20,000 files take 4 to 12 minutes. The result is correct. A dry run for a moved directory took 0.4 s for 500 files and 48 s for 5,000; for removed ones, 1.5 s for 1,000, and it had not ended after 200 s for 10,000.
- Expected: Time in proportion to the files.
- Cause: crates/cdg-worktree/src/revert/mod.rs:146 reads each file at `from`, at `to` and at the head in turn. Each switch of version updates every changed file (crates/cdg-core/src/tree/mod.rs:120). `check_paths` (revert/mod.rs:380) also compares every path with every update. Only read.
- Elsewhere: `git_stash_is_quadratic_in_files`, `uncommitted_edits_block_next_prompt`.
- Fix: None yet.
- Test: the scenario, an expected failure
