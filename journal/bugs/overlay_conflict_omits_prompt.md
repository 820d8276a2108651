# A conflict with an overlay does not name the parent's prompt
- Status: fixed
- Scripts: `overlay_conflict_omits_prompt`
- Finder: a model that tested working directories
- Symptom: The parent's side is an empty system message. Both files are kept. Release 0.3.1 named both prompts.
- Cause: Each side of a conflict should name the edit that causes it. The parent's edit precedes the worktree's start, so it is not concurrent with anything, and the conflict falls back to the parent's head, which is a commit record.
- Fix: The merge records each side's last change of the file beside the two heads, and those changes name the sides. A collision names both creations, even if one precedes the other, and a file that only a recorded overlay has removed gets no `edit_remove`.
- Test: the scenario, and `crates/cdg/tests/worktree/overlays.rs::a_conflict_with_an_overlay_names_the_calls_that_changed_the_file`
