# Undoing a prompt removes an older forced file if the call also removed one
- Status: fixed
- Scripts: `restore_removes_forced_file_beside_removal`
- Finder: a model that checked fixes
- Symptom: After `git add -f private/notes.txt; rm old.py`, `cdg restore` removed the older notes.
- Cause: Any removal in the scan counted as the possible source of a move.
- Fix: Only a removed file of the same name does.
- Test: the scenario `restore_removes_forced_file_beside_removal`
