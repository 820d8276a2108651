# A node archives its whole backlog into a bucket that is losing the objects
- Status: open
- Kind: data loss
- Known issue: A node archives its whole backlog into a bucket that is losing the objects
- Scripts: `archiving_continues_after_object_loss`
- Finder: a model that tested the operator's tools
- Trigger: A misconfigured bucket. An expiration rule deletes objects while a pass runs; the first pass has the whole backlog.
- Symptom: With 72 objects lost, `missing_objects` was 0. About 80 of 120 threads were archived and lost over 10 s after the first loss.
- Expected: The node notices, raises `missing_objects` and keeps the other threads.
- Cause: crates/cdg-server/src/archive/passes.rs:87 checks once, before the pass, and the metric changes only after it. No object is read back before the chunks are deleted. Read.
- Elsewhere: passes.rs:235 counts a shard that cannot be read as complete (read).
- Fix: None yet.
- Test: the scenario, an expected failure
