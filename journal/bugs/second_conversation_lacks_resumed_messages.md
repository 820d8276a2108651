# After `cdg resume` in an enabled repository, only the first conversation receives the messages
- Status: open
- Kind: other
- Known issue: After `cdg resume` in an enabled repository, only the first conversation receives the messages
- Scripts: `second_conversation_lacks_resumed_messages`
- Finder: a model that tested checkouts
- Trigger: `cdg enable`, `cdg resume THREAD .`, one prompt, `/clear`, another prompt. Plain use.
- Symptom: The second starts a new thread, on its `main`, and receives nothing. No notice says that the directory has left the resumed branch.
- Expected: Both conversations receive them, or the page states the exception.
- Cause: crates/cdg-worktree/src/handover.rs:31 keeps the handover in the thread's directory, and an enabled repository starts a thread for each conversation (read).
- Elsewhere: None known.
- Fix: None yet.
- Test: the scenario, an expected failure
