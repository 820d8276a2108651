# A commit's date unlinks its lines
- Status: fixed
- Symptom: A commit that was dated before the edit was `not recorded`.
- Cause: Only clocks ordered threads and commits.
- Fix: A thread that made exactly the commit's change is linked at any date, unless it descends from the commit.
- Test: `crates/cdg/tests/worktree/project_index.rs::only_a_recorded_commit_is_exact_and_its_date_does_not_matter`
