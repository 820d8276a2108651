# A denied call turned a guest's git command into an edit
- Status: fixed
- Scripts: `denied_call_deletes_owner_work`
- Finder: a model that tested the clients
- Symptom: A person denied a call with `sed -i` or `rm`, and then ran `git restore .` or `git clean`. The owner lost its uncommitted work. An `rm` of another path in a running call did the same.
- Cause: A scan trusted the input of every call without a closing hook, and `has_removal` ignored the operands.
- Fix: If git has run, a scan omits each call that its transcript reports as failed, unless it has a git command that writes files. `rm` explains only the paths that its operands may match. Cost: such a scan indexes the new lines of the transcript. A script's removal of a teammate's uncommitted file after a git command now moves the guest off its branch beside an unrelated `rm`, as it did without one.
- Test: the scenario of the same name
