# A conversation is recorded in a thread that the repository knows to be deleted, and is never uploaded
- Status: fixed
- Kind: data loss
- Scripts: `conversation_joins_deleted_thread`
- Finder: a model that tested the operator's tools
- Trigger: A directory's thread expires or is deleted, and `cdg sync` has reported that. Then the first conversation since `cdg init` starts there, or an ended one is resumed.
- Symptom: Its prompts and edits go to the deleted thread, so no teammate can ever see them. The hooks print nothing, and `cdg status` says "use `cdg sync`", which fails. Its later warning offers only `--prune --force`, which discards them.
- Expected: The conversation gets a new thread, as later ones do.
- Cause: The choice of a thread ignored that the current one was deleted.
- Fix: A prompt in a checkout whose thread is deleted starts a new one, whatever other conversations do. `cdg status` names the deletion ([decision](../thread-boundary.md)).
- Test: the scenario
