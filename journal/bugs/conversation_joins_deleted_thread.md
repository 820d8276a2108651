# A conversation is recorded in a thread that the repository knows to be deleted, and is never uploaded
- Status: open
- Kind: data loss
- Known issue: A conversation is recorded in a thread that the repository knows to be deleted, and is never uploaded
- Scripts: `conversation_joins_deleted_thread`
- Finder: a model that tested the operator's tools
- Trigger: A directory's thread expires or is deleted, and `cdg sync` has reported that. Then the first conversation since `cdg init` starts there, or an ended one is resumed.
- Symptom: Its prompts and edits go to the deleted thread, so no teammate can ever see them. The hooks print nothing, and `cdg status` says "use `cdg sync`", which fails. Its later warning offers only `--prune --force`, which discards them.
- Expected: The conversation gets a new thread, as later ones do.
- Cause: crates/cdg-worktree/src/automatic/conversations.rs:298 ignores `LocalThread::is_deleted`. Read.
- Elsewhere: The guide's remedy, `cdg init --thread`, fails with "not in a git checkout" in a fork or a clone without git (seen once).
- Fix: None yet.
- Test: the scenario, an expected failure
