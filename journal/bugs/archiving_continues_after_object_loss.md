# A node archives its whole backlog into a bucket that is losing the objects
- Status: fixed
- Kind: data loss
- Scripts: `archiving_continues_after_object_loss`
- Finder: a model that tested the operator's tools
- Trigger: A misconfigured bucket. An expiration rule deletes objects while a pass runs; the first pass has the whole backlog.
- Symptom: With 72 objects lost, `missing_objects` was 0. About 80 of 120 threads were archived and lost over 10 s after the first loss.
- Expected: The node notices, raises `missing_objects` and keeps the other threads.
- Cause: The bucket was listed once, before a pass. A shard that could not be read counted as complete.
- Fix: A pass reads each object back, and works in rounds, each after a new inventory. An unreadable shard stops it. The objects of the last round before the loss is seen can still be lost, and replicas refill those.
- Test: the scenario `archiving_continues_after_object_loss`
