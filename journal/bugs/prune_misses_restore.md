# A sync deletes the last copy of a thread after a restore, if the current thread is deleted too
- Status: fixed
- Kind: data loss
- Scripts: `prune_misses_restore`
- Finder: a model that tested the operator's tools
- Symptom: A laptop was offline during a restore, and retention then deleted its threads. `cdg sync` and `cdg watch` pruned one with prompts that the restored cluster never had.
- Cause: A repository learned the host's timeline only from a successful sync, so it compared the old timeline with itself.
- Fix: The refusal of a deleted thread names the timeline, which the repository records before it prunes. A host of release 0.4 names none, so both sides need the upgrade.
- Test: the scenario `prune_misses_restore`
