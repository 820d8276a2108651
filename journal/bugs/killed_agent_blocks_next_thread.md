# A killed agent delays the next thread
- Status: fixed
- Scripts: `killed_agent_blocks_next_thread`
- Finder: a model that checked the fixes of hooks
- Symptom: After Claude Code is killed at an `Edit`'s permission dialog and a merge changes that file, `cdg init` fails for up to 15 minutes. No release has this bug.
- Cause: [The fix of an incomplete merge](next_thread_drops_unwritten_merge.md) waits for the call, and no hook ends it.
- Fix: An open call no longer delays a checkout. The gate covers the stale write of a tool.
- Test: `tests/scenarios/worktree/killed_agent_blocks_next_thread.py`
