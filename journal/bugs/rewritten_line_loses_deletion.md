# A line that is written again loses the prompt that shortened it
- Status: open
- Kind: wrong answers
- Known issue: If a line's last change only deleted text, and the line is then moved, copied by a merge, or brought from a worktree by `git merge --squash`, `cdg blame FILE:LINE` names the earlier prompt that wrote its characters
- Advice: Use `cdg log -- FILE` to list the later edits
- Scripts: `rewritten_line_loses_deletion`
- Finder: a model that tested working directories
- Symptom: A prompt removed a condition from a line. After its function was moved, blame named the prompt that wrote the condition, as `exact`.
- Cause: A line keeps its last change when it is written again, but an origin names only visible characters. The search for an earlier deletion covers only lines that git wrote, in ancestors of the blamed version at the same path.
- Fix: None yet. The search should follow the origins of the line's characters to their deleted neighbors.
- Test: the scenario; both cases are expected failures
