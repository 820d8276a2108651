# The next thread started from half of a merge
- Status: fixed
- Scripts: `next_thread_drops_unwritten_merge`
- Finder: a model that tested the clients with interactive Claude Code
- Symptom: A file that a merge had skipped for a pending `Edit` was never written after `cdg init`.
- Cause: The next thread starts from the disk.
- Fix: It first writes such files. Cost: if the call is still open, `cdg init` fails and names the file, for up to 15 minutes if the agent was killed.
- Test: the scenario of the same name
