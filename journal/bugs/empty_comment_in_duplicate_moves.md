# An empty comment in a duplicate insertion moves
- Status: fixed
- Scripts: `empty_comment_in_duplicate_moves`
- Finder: a model that checked the fixes
- Symptom: If two branches insert an equal line into a file, a comment on an empty range in the deleted copy moves to the end of that insertion.
- Cause: `may_have_copy` in `query/comments.rs` was false for an empty range in a visible file.
- Fix: An empty range follows the copy of the character before it, once that is deleted. The stored index of comments has a new name, so it is computed again.
- Test: the scenario of the same name
