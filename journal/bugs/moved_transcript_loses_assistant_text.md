# A moved transcript lost the assistant's text
- Status: fixed
- Scripts: `moved_transcript_loses_assistant_text`
- Finder: a model that tested the clients with interactive Claude Code
- Symptom: Without a watcher, the text before the calls was missing after `claude --worktree` had removed its worktree.
- Cause: Claude Code moves the transcript at exit, and the spooled events name the old path.
- Fix: A missing transcript is looked up by its name in the other directories of `projects`.
- Test: the scenario of the same name
