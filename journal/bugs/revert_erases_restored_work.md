# `cdg revert` of a commit's prompt erases uncommitted work that came from a stash
- Status: fixed
- Kind: data loss
- Scripts: `revert_erases_restored_work`
- Finder: a model that tested the fixes of deferred changes, ignored files and revert
- Symptom: The prompt only wrote and committed NOTES.md. Its revert also removes the person's uncommitted line from app.py. Breaks V4, and the row "Restores others' uncommitted work" of docs/guides/prompts.md. The stash or commit predates the thread. Work that was already on disk when the thread started is kept. f474dcea passes; 0.4.0 fails.
- Cause: f6d1e43f. `remove_restorations` requires `preceding_edit`, which is `None` if git made every earlier write of the file. Git's writes can be uncommitted too. From reading.
- Fix: The change was undone, which reopens [a wrong answer](revert_keeps_edit_after_git_command.md).
- Test: the scenario
