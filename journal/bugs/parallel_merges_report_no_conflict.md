# Two parallel merges both report no conflict
- Status: fixed
- Scripts: `parallel_merges_report_no_conflict`
- Finder: a model that tested clients
- Symptom: Both commands exited 0, and the file had text that nobody wrote.
- Cause: Both merged into the same head.
- Fix: A merge holds the directory's recording lock. Merges in different directories stay concurrent, as on different machines.
- Test: `crates/cdg/tests/worktree/git_merges.rs::one_of_two_parallel_merges_reports_their_conflict`
