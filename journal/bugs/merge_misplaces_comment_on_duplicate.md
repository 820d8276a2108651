# A merge shortened or moved a comment on a duplicate change
- Status: fixed
- Scripts: `merge_misplaces_comment_on_duplicate`
- Finder: a model that tested the core
- Symptom: A comment lost its first word if both branches had written it, and one on an empty range of a duplicate file moved to offset 0.
- Cause: Only a comment whose whole text was deleted followed the copy, and an empty range had no text to follow.
- Fix: So does one whose start a merge has deleted, and an empty range follows the character before it.
- Test: the scenario of the same name
