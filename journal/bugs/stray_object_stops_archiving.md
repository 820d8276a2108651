# One foreign object with two slashes in its key stops archiving and deletion
- Status: open
- Kind: other
- Known issue: One foreign object with two slashes in its key stops archiving and deletion
- Scripts: `stray_object_stops_archiving`
- Finder: a model that tested the cluster
- Trigger: An operator copies an object to `.../SHARD//NAME`, as a variable with a final slash does. A rare mistake; tested with a mock of S3.
- Symptom: Each pass fails with "contained empty path segment". The node archives no further thread, and deletes no object. The log names the key, and reads still work.
- Expected: The object is ignored, as other foreign names are.
- Cause: crates/cdg-server/src/archive/bucket.rs:96 passes on the error of `object_store`, which refuses the whole listing (the log confirms it).
- Elsewhere: None known.
- Fix: None yet.
- Test: the scenario, an expected failure
