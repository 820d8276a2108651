# A call's removal or undo by an unknown program counts as git's
- Status: fixed
- Scripts: `agent_edit_before_git_add_detaches_guest`
- Finder: a model that checked fixes
- Symptom: A guest's call removes a teammate's uncommitted file with a script, or returns a file to its staged content after `git diff`, and runs `git add`. The guest leaves its branch.
- Cause: Only the call's text tells such a program from a script that runs git. [A fix](scripted_git_deletes_owner_work.md) stopped trusting an unrelated `rm` and any command that names the file, so this is partly a regression. Without an `rm`, the removal failed before it too.
- Fix: [Labels](../git-labels.md) no longer depend on a call's text. A removal without a label is held, whichever program made it, and the guest stays. Lists of known programs had fixed only some cases.
- Test: the scenario of the same name, which also runs the twins with git
