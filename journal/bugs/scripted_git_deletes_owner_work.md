# A guest's git command in a script reaches the owner
- Status: fixed
- Scripts: `scripted_git_deletes_owner_work`
- Finder: a model that tested the clients
- Symptom: A call ran `git clean` in a script after `rm -rf build`, or `git checkout -- .` before `cat FILE; git add -A`. The owner lost its uncommitted work. It still loses a file's text if `git clean` removes the file and another is written at its path before a scan.
- Cause: Any `rm` explained every removal, and any command that named a file counted as its editor. A removed and recreated file looks like a replaced one.
- Fix: The gate holds the change, because it undoes a received one without a proof ([holds](../holds.md)).
- Test: `tests/scenarios/worktree/scripted_git_deletes_owner_work.py`
