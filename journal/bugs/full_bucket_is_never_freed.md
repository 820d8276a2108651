# A bucket at its quota never loses its unused objects, so archiving never resumes
- Status: fixed
- Kind: other
- Scripts: `full_bucket_is_never_freed`
- Finder: a model that tested the operator's tools
- Trigger: The bucket refuses PUT at its quota, and the operator deletes threads to make room.
- Symptom: After 30 times that delay, all four unused objects remain, and nothing is archived.
- Expected: Their objects are deleted after `deletion_delay_seconds`, and the waiting thread is archived.
- Cause: A pass ended at its first failed upload, before it collected garbage.
- Fix: Garbage is collected after a failure too.
- Test: the scenario `full_bucket_is_never_freed`
