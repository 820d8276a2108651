# The comment of a removed file moved to an unrelated file
- Status: fixed
- Scripts: `comment_of_removed_file_moves_to_other_file`
- Finder: a model that tested the core
- Symptom: A user resolved a path collision by a rename, and later removed that file. Its comment was listed on an equal line of the other file.
- Cause: Any removal counted as that of a duplicate, if another file had been created concurrently at one of its paths.
- Fix: It does not, once a user who had both files has renamed one.
- Test: the scenario of the same name
