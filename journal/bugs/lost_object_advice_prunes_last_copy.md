# The guide's steps for a lost object make the next `cdg sync` delete the only copy of the thread
- Status: fixed
- Kind: data loss
- Scripts: `lost_object_advice_prunes_last_copy`
- Finder: a model that tested the operator's tools
- Trigger: The bucket loses an object that no backup has. The operator follows that row. The replica is a repository that has started its next thread.
- Symptom: `cdg sync` prints "Deleted the local copy of thread", and the prompts are gone everywhere.
- Expected: The replica keeps the thread, or can upload it again.
- Cause: Deleting the thread was the only way to end a missing object, and replicas prune deleted threads.
- Fix: A replica refills the thread with its next sync. The deletion of a thread with a lost object is refused without `--force`.
- Test: the scenario `lost_object_advice_prunes_last_copy`; `only_a_forced_deletion_erases_a_thread_with_a_lost_object`. The scenario took that refusal for a failed setup; it now also requires the thread on the cluster
