# A conflict with an overlay does not name the parent's prompt
- Status: open
- Kind: other
- Known issue: If a worktree creates or removes a file that differs between its commit and its parent, the merge's conflict names the parent's last delta instead of the prompt that changed the file, and a path collision is also listed as `edit_remove`
- Advice: Use `cdg log -- FILE` in the parent to find the prompt
- Scripts: `overlay_conflict_omits_prompt`
- Finder: a model that tested working directories
- Symptom: The parent's side is an empty system message. Both files are kept. Release 0.3.1 named both prompts.
- Cause: Each side of a conflict should name the edit that causes it. The parent's edit precedes the worktree's start, so it is not concurrent with anything, and the conflict falls back to the parent's head, which is a commit record.
- Fix: None yet
- Test: the scenario, an expected failure
