# A plain sync or watcher prunes the last copy of a thread whose name is deleted
- Status: fixed
- Scripts: `prune_deletes_last_copy_of_deleted_name`
- Finder: a model that tested retention as an operator
- Symptom: After `--adopt-cluster` or a restore, `cdg sync` deleted the only copy of a thread, because an unrelated thread of its name had been deleted there. A watcher deleted a copy whose deletion a restore had undone, without uploading what the backup lacked. A worktree that was absent during one sync could run no command afterwards.
- Cause: Any refusal counted as a final sync, also an old one, and an acknowledgement by any cluster counted as one by this cluster.
- Fix: A copy is confirmed only if it last synced on the cluster's current timeline. The watcher acts only on a refusal that it has just received. An absent directory keeps a deleted thread until it is idle.
- Test: the scenario, whose four cases fail with the earlier program
- Review: A model that did not write them checked the changed tests of `thread_names`. They are as strict as before: the old one asserted the behavior that was replaced on purpose, and the case of an idle deleted thread is now a special case of a plain sync.
