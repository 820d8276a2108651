# A thread whose archived object is lost can be deleted without `--force` before the leader notices
- Status: open
- Kind: other
- Known issue: The bucket loses an object, and the thread is deleted before the next inventory. The deletion needs no `--force`, and replicas then prune the only copy
- Advice: Before you delete an unreadable thread, run `cdg sync` in a replica that has it
- Scripts: `unnoticed_object_loss_allows_deletion`
- Finder: the model that added [the refusal](../archive-verification.md#deleting-a-thread-with-a-lost-object), by reading; another reproduced it
- Trigger: The scenario also makes listings fail, so that no inventory can precede the deletion.
- Symptom: `cdg threads delete NAME --yes` succeeds, and the replica's next sync removes its copy.
- Expected: The refusal that the guide describes.
- Cause: `check_lost_objects` (crates/cdg-host/src/archive/refill.rs) reads the list of lost objects in the leader's memory, and does not ask the bucket.
- Fix: None yet. Asking the bucket would make a deletion depend on it, and deletions work during its outages.
- Test: the scenario, an expected failure
