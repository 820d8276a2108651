# Recording a `git stash` of edits to many files is quadratic, and blocks every command for minutes
- Status: open
- Kind: crashes and hangs
- Known issue: Recording a `git stash` of edits to many files is quadratic, and blocks every command for minutes
- Advice: Commit an edit of thousands of files instead of stashing it
- Scripts: `git_stash_is_quadratic_in_files`
- Finder: a model that tested checkouts
- Trigger: A call changes a line in many files, and `git stash`, `git stash pop` or `git checkout .` replaces them.
- Symptom: The next `cdg status` takes 0.3 s of CPU time for 300 files, and 21 s for 3,000; 25 s after the pop, and 44 s after `git checkout .`. After a stash of 20,000 files beside a watcher, `cdg status` had not returned when the run ended, over a minute later. By that growth it needs about 15 minutes.
- Expected: Time in proportion to the files.
- Cause: crates/cdg-worktree/src/record/origins.rs:180 and :586 alternate between the source version and the base for each file. Each switch updates every changed file (crates/cdg-core/src/tree/mod.rs:120). Confirmed by a profile.
- Elsewhere: `cdg restore` (0.24 s for 200 files, 16 s for 2,000), and recording a hold (0.15 s, 8.8 s); each seen once.
- Fix: None yet.
- Test: the scenario, an expected failure
