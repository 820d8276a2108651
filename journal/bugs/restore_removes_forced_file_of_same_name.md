# Undoing a prompt removes an older forced file beside a removal of its name
- Status: fixed
- Scripts: `restore_removes_forced_file_of_same_name`
- Finder: a model that checked fixes
- Symptom: After `git add -f private/notes.txt; rm docs/notes.txt`, `cdg restore` removed the older notes.
- Cause: A removed file of the same name counted as the source of a move.
- Fix: It does not if the forced file has not changed since the thread began.
- Test: the scenario `restore_removes_forced_file_of_same_name`
