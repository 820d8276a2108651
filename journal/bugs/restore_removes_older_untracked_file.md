# `cdg restore` removed a file that predates the thread
- Status: fixed
- Scripts: `restore_removes_older_untracked_file`, `forced_file_loses_prompt`, `git_mv_into_ignored_directory_loses_history`
- Finder: a model that tested the clients
- Symptom: Undoing a prompt deleted the file after a stash and pop, or if it was ignored before `git add -f`.
- Cause: Only the present file ID was checked for the author `untracked`, and ignored files never got that author.
- Fix: A restore also matches such files by their first path. An ignored file that a scan has seen gets the author `untracked` when it is admitted. Costs: a restore reads the headers of all messages, and a call that wrote such a file while it was ignored is not its cause. A restore still does not bring back such a file after its removal, and removes one that was inside an ignored directory: treating those alike cost new and moved files their prompts and history, as a model that checked the fix found. Still open: [`restore_removes_file_of_ignored_directory`](restore_removes_file_of_ignored_directory.md).
- Test: `tests/scenarios/worktree/restore_removes_older_untracked_file.py`
- Scenario: keep
