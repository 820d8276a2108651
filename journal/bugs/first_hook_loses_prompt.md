# A conversation's first hook blocks for 20 s and drops its prompt
- Status: fixed
- Scripts: `first_hook_loses_prompt`
- Finder: a model that tested the links from edits to prompts
- Symptom: Beside a paused `cdg init` or a damaged `capture.sqlite`, the hook exited 1 and the prompt was lost.
- Cause: The hook created the thread before it saved its event.
- Fix: It first saves the event in the repository, from where the directory's current thread takes it. It waits 250 ms for the setup locks, and shares the current thread if it cannot create one. A tool call in a directory without a thread, and the first hook in a nested worktree, still wait up to 20 s after saving the event, because files created before the setup would not be recorded.
- Test: `crates/cdg/tests/worktree/pending_events.rs::a_first_prompt_survives_a_held_setup_lock`, `crates/cdg/tests/worktree/pending_events.rs::a_first_prompt_survives_a_damaged_database`
