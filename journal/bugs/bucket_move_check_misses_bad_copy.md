# The check of a bucket move reports 0 missing objects for a truncated or unexamined copy
- Status: fixed
- Kind: data loss
- Scripts: `bucket_move_check_misses_bad_copy`
- Finder: a model that tested the storage fixes
- Symptom: The operator follows steps 1 to 4 of the guide, waits 30 s, deletes the old bucket, and the thread is unreadable for good.
- Cause: `list_intact_objects` (archive/inventory.rs) has the listed sizes, but compares them only for objects whose read has failed. `run_passes` clears `has_new_settings` after a failed inventory, and starts with it false, so the first comparison waits for `MAX_RETRY_DELAY`. Until then the gauge has its earlier value, or 0. Pods get `archive.toml` only at a restart. Step 4 names no duration.
- Fix: Each inventory compares every listed size with its pointer. A node takes one until it has compared each shard that it leads, in the current term and with the current settings. The gauge is still 0 before the first comparison, so the guide names a duration and the error counter.
- Test: the scenario
