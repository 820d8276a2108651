# The guide's move to another bucket loses threads if a pass is running
- Status: open
- Kind: data loss
- Known issue: The guide's move to another bucket loses threads if a pass is running
- Scripts: `bucket_move_loses_archived_threads`
- Finder: a model that tested the operator's tools
- Trigger: While a pass works through a backlog, set a huge `idle_seconds`, copy the objects, change the bucket, and later delete the old one.
- Symptom: The pass keeps storing in the old bucket, also after both changes, and the nodes drop their copies. About half of 60 threads are lost. `missing_objects` stays 0, because the huge `idle_seconds` delays the next check by a day.
- Expected: Archiving stops when the nodes load the file, and every thread is in the new bucket.
- Cause: crates/cdg-server/src/archive/passes.rs:52 takes the settings once for a whole pass. Read.
- Elsewhere: A replaced key or endpoint is ignored for as long.
- Fix: None yet.
- Test: the scenario, an expected failure
