# A call's removal or undo by an unknown program counts as git's
- Status: open
- Kind: wrong answers
- Known issue: If a guest's agent removes a teammate's uncommitted file by a script, in a call that also runs git, that counts as `git clean`, and the guest leaves its branch
- Advice: Remove it with `rm`
- Scripts: `agent_edit_before_git_add_detaches_guest`
- Finder: a model that checked fixes
- Symptom: A guest's call removes a teammate's uncommitted file with a script, or returns a file to its staged content after `git diff`, and runs `git add`. The guest leaves its branch.
- Cause: Only the call's text tells such a program from a script that runs git. [A fix](scripted_git_deletes_owner_work.md) stopped trusting an unrelated `rm` and any command that names the file, so this is partly a regression. Without an `rm`, the removal failed before it too.
- Fix: Partial. `patch`, `install`, `rsync`, `sponge`, `unlink` and `find -name PATTERN -delete` are known now. The fix stays, because trusting any program deleted the owner's work.
- Test: the scenario of the same name, an expected failure with `script`
