# A denied edit kept its file from being written
- Status: fixed
- Scripts: `denied_edit_blocks_restore`
- Finder: a model that tested the clients with interactive Claude Code
- Symptom: After Escape denied an `Edit`, `cdg restore` and `cdg sync` exited 0 without writing that file, until the session's next prompt.
- Cause: Escape raises no hook, and a checkout skips the files of a running call.
- Fix: `settle_sessions` ends a call whose transcript has an error as its result.
- Test: the scenario of the same name
