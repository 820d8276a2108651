# A merge moves a comment on a deleted line to a similar new line
- Status: fixed
- Kind: wrong answers
- Scripts: `merge_moves_deleted_comment_to_other_line`
- Finder: a model that tested the fixes of merges and comments
- Symptom: "Security hole: remove this" on `grant(user, "admin", days=30)` is listed as deleted after its user deletes the line. After a clean merge it covers `grant(user, "guest", days=30)`. This breaks C9.
- Cause: Since c1c7b842, `find_comment_copy` also compared the words of the text at the comment's own version with the merge's result, although a user had deleted that text before the merge.
- Fix: The diff of words starts only from the range as it was just before the merge. A range that was empty then has no edited copy.
- Test: the scenario
