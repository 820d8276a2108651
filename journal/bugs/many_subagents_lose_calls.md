# Beyond 128 running calls, the oldest lose their command
- Status: fixed
- Scripts: `many_subagents_lose_calls`
- Finder: a model that tested the links from edits to prompts
- Symptom: 23 of 150 messages held only `Bash`.
- Cause: The list of open calls dropped its oldest item without writing its input.
- Fix: An open call leaves only when it ends or expires. The other lists hold 512 items, and keep the prompts and subagents of conversations with open calls.
- Test: `crates/cdg/tests/worktree/pending_events.rs::every_one_of_many_running_calls_keeps_its_command`
