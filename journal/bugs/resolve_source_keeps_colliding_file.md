# `cdg resolve --source` keeps the other file of a path collision
- Status: fixed
- Scripts: `resolve_source_keeps_colliding_file`
- Finder: a model that tested clients
- Symptom: The conflict was cleared, but `PATH~ID` stayed and was exported. A file that one side had renamed returned to its old path.
- Cause: The command restored only the conflict's path, and restored each file's path with its content.
- Fix: It restores every file that claims the path, and keeps the path of a file whose content alone conflicts.
- Test: the scenario `resolve_source_keeps_colliding_file`
