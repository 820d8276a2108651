# A guest's git command in a script reaches the owner
- Status: open
- Kind: data loss
- Known issue: If a guest's `git clean` removes a file, and another is written at its path before a scan, that replaces the owner's file too; the history keeps it
- Advice: Run `cdg status` after `git clean`
- Scripts: `scripted_git_deletes_owner_work`
- Finder: a model that tested the clients
- Symptom: A call ran `git clean` in a script after `rm -rf build`, or `git checkout -- .` before `cat FILE; git add -A`. The owner lost its uncommitted work. It still loses a file's text if `git clean` removes the file and another is written at its path before a scan.
- Cause: Any `rm` explained every removal, and any command that named a file counted as its editor. A removed and recreated file looks like a replaced one.
- Fix: Partial. `rm` [explains only its operands](denied_call_deletes_owner_work.md). A return to the staged content is a call's edit only if it has [a program that replaces files](agent_edit_before_git_add_detaches_guest.md), such as `sed -i`. `recreation` is open, with no attempt: `git ls-files --others --exclude-standard` and a save by a rename leave the same files and access times, and are an edit.
- Test: the scenario of the same name, an expected failure with `recreation`
