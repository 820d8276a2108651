# `cdg status` forgets failed hooks when the directory changes threads, so edits lose their prompt without any warning
- Status: fixed
- Kind: wrong answers
- Scripts: `new_thread_hides_failed_hooks`
- Finder: a model that tested blame
- Trigger: After `cdg enable`, the disk is full while a conversation begins and makes an edit. Space returns, and its next hook starts the new thread.
- Symptom: Every hook exits 0, blame credits the agent's edit to the person, and `cdg status` has no warning. The same failure in a continuing conversation is listed. It also showed on ext4.
- Expected: `cdg status` lists the failed hooks, until `--clear-warnings`.
- Cause: The failure log and the warnings belonged to the thread.
- Fix: The log belongs to the directory, and a new thread takes over the warnings ([decision](../thread-boundary.md)).
- Test: the scenario
