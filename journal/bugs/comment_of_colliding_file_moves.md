# The comment of a removed file moves to a file that once had its path
- Status: open
- Scripts: `comment_of_colliding_file_moves`
- Finder: a model that checked the fixes
- Symptom: If two branches have created different files at one path and a user removes one, its comments move to equal lines of the other.
- Cause: No record says that a merge wrote a removal. `may_be_duplicates` excludes only a rename by a user who had both files.
- Fix: [A partial fix](comment_of_removed_file_moves_to_other_file.md) covers that rename. No other was attempted.
- Test: the scenario of the same name, an expected failure
