# A subagent of a linked worktree joins another thread
- Status: fixed
- Scripts: `subagent_of_worktree_joins_other_thread`, `subagent_of_initialized_worktree_joins_other_thread`
- Finder: a model that tested real agents
- Symptom: An isolated subagent of a conversation in a linked worktree was recorded in the main checkout's thread, without its prompt.
- Cause: Claude Code creates the subagent's worktree in the main checkout, and cdg chose the parent by that path.
- Fix: A worktree in `.claude/worktrees` that has no thread becomes a fork of the project directory that has the conversation.
- Test: the scenario `subagent_of_worktree_joins_other_thread`
