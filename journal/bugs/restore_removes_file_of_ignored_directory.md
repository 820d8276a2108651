# `cdg restore` removes an older file of an ignored directory
- Status: fixed
- Scripts: `restore_removes_file_of_ignored_directory`
- Finder: the model that fixed the wider bug; a model that listed the known issues reproduced it
- Symptom: A prompt's call ran `git add -f` on a file that was inside an ignored directory and predated the thread. Undoing the prompt removed the file.
- Cause: Only an ignored file that a scan has seen gets the author `untracked`, and scans do not enter ignored directories. The fix of [the wider bug](restore_removes_older_untracked_file.md) left this trigger.
- Fix: A newly forced file whose creation time precedes the thread gets the author `untracked`, unless it may be a recorded file that has moved. An earlier attempt treated every such file as untracked, and was undone because new and moved files lost their prompts and history.
- Test: the scenario `restore_removes_file_of_ignored_directory`
