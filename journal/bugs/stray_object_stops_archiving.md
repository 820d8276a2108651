# One foreign object with two slashes in its key stops archiving and deletion
- Status: fixed
- Kind: other
- Scripts: `stray_object_stops_archiving`
- Finder: a model that tested the cluster
- Trigger: An operator copies an object to `.../SHARD//NAME`, as a variable with a final slash does. A rare mistake; tested with a mock of S3.
- Symptom: Each pass fails with "contained empty path segment". The node archives no further thread, and deletes no object. The log names the key, and reads still work.
- Expected: The object is ignored, as other foreign names are.
- Cause: `object_store` refuses a whole listing for one key that is no valid path.
- Fix: The HTTP client removes foreign keys from a listing before that library parses it.
- Test: the scenario `stray_object_stops_archiving`
