# The guide's move to another bucket loses threads if a pass is running
- Status: fixed
- Kind: data loss
- Scripts: `bucket_move_loses_archived_threads`
- Finder: a model that tested the operator's tools
- Trigger: While a pass works through a backlog, set a huge `idle_seconds`, copy the objects, change the bucket, and later delete the old one.
- Symptom: The pass keeps storing in the old bucket, also after both changes, and the nodes drop their copies. About half of 60 threads are lost. `missing_objects` stays 0, because the huge `idle_seconds` delays the next check by a day.
- Expected: Archiving stops when the nodes load the file, and every thread is in the new bucket.
- Cause: A pass read the settings once, and could run for hours.
- Fix: A node reads `archive.toml` again before each upload, commit and deletion, and ends the pass if it has changed. New settings start an inventory at once.
- Test: the scenario `bucket_move_loses_archived_threads`
