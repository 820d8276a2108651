# A killed agent delays the next thread
- Status: open
- Kind: other
- Known issue: If an agent is killed while an `Edit` waits, and a merge or sync changes that file, `cdg init` of the next thread fails for up to 15 minutes
- Advice: Repeat it later
- Scripts: `killed_agent_blocks_next_thread`
- Finder: a model that checked the fixes of hooks
- Symptom: After Claude Code is killed at an `Edit`'s permission dialog and a merge changes that file, `cdg init` fails for up to 15 minutes. No release has this bug.
- Cause: [The fix of an incomplete merge](next_thread_drops_unwritten_merge.md) waits for the call, and no hook ends it.
- Fix: none. That fix stays, because the next thread silently lacked part of the merge without it.
- Test: the scenario of the same name, an expected failure
