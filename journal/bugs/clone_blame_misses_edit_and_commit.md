# Blame in a clone loses an edit that one shell call makes and commits
- Status: fixed
- Scripts: `clone_blame_misses_edit_and_commit`
- Finder: a model that tested the links from edits to prompts
- Symptom: Blame in a clone loses an edit that one shell call makes and commits.
- Cause: An edit had the time of its scan, which followed the commit, and the index drops edits that are later than the commit.
- Fix: If `HEAD` has moved since the last scan, the edits have the time at which the first of their files was written. A file that is written again after the commit, before any scan, can still be too late.
- Test: `crates/cdg/tests/worktree/project_index.rs::a_clone_finds_an_edit_that_is_scanned_after_its_commit`
