# An empty comment in a duplicate insertion moves
- Status: open
- Scripts: `empty_comment_in_duplicate_moves`
- Finder: a model that checked the fixes
- Symptom: If two branches insert an equal line into a file, a comment on an empty range in the deleted copy moves to the end of that insertion.
- Cause: `may_have_copy` in `query/comments.rs` is false for an empty range in a visible file.
- Fix: none attempted.
- Test: the scenario of the same name, an expected failure
