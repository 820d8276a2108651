# A bucket at its quota never loses its unused objects, so archiving never resumes
- Status: open
- Kind: other
- Known issue: A bucket at its quota never loses its unused objects, so archiving never resumes
- Scripts: `full_bucket_is_never_freed`
- Finder: a model that tested the operator's tools
- Trigger: The bucket refuses PUT at its quota, and the operator deletes threads to make room.
- Symptom: After 30 times that delay, all four unused objects remain, and nothing is archived.
- Expected: Their objects are deleted after `deletion_delay_seconds`, and the waiting thread is archived.
- Cause: crates/cdg-server/src/archive/passes.rs:95 returns at the first failed PUT, before `collect_garbage`. Read.
- Elsewhere: The metrics `objects`, `bytes` and `missing_objects` are set only there, so they go stale.
- Fix: None yet.
- Test: the scenario, an expected failure
