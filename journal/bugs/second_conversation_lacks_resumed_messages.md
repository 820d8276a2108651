# After `cdg resume` in an enabled repository, only the first conversation receives the messages
- Status: fixed
- Kind: other
- Scripts: `second_conversation_lacks_resumed_messages`
- Finder: a model that tested checkouts
- Trigger: `cdg enable`, `cdg resume THREAD .`, one prompt, `/clear`, another prompt. Plain use.
- Symptom: The second starts a new thread, on its `main`, and receives nothing. No notice says that the directory has left the resumed branch.
- Expected: Both conversations receive them, or the page states the exception.
- Cause: The handover belongs to the thread, and an enabled repository left that at the next conversation.
- Fix: A resumed checkout stays on its thread and branch until `HEAD` moves ([decision](../thread-boundary.md)).
- Test: the scenario
