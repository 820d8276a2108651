# A person's `!` command was uploaded
- Status: fixed
- Scripts: `shell_mode_input_is_uploaded`
- Finder: a model that tested the clients with interactive Claude Code
- Symptom: `!echo SECRET > keys.local` was uploaded as the prompt of the turn that it started, although that file is ignored.
- Cause: The command raises no hook, so its transcript record was copied as a missing prompt.
- Fix: Such a command is never recorded, and the calls of its turn have no prompt.
- Test: the scenario of the same name
