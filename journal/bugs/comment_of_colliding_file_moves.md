# The comment of a removed file moves to a file that once had its path
- Status: fixed
- Scripts: `comment_of_colliding_file_moves`
- Finder: a model that checked the fixes
- Symptom: If two branches have created different files at one path and a user removes one, its comments move to equal lines of the other.
- Cause: No record says that a merge wrote a removal. `may_be_duplicates` excludes only a rename by a user who had both files.
- Fix: Comments move only if a merge's record in the other file covers the removal, both files then had one text, or the removal has the inferred cause of the file's creation, as when a directory and its copy have both recorded it.
- Test: the scenario of the same name
