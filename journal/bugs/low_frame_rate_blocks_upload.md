# With `max_frames_per_second` at 5 or less, a large delta was not uploaded
- Status: fixed
- Scripts: `low_frame_rate_blocks_upload`
- Finder: a model that tested slow and failing links
- Symptom: The sync failed at its deadline.
- Cause: The opening frames used the whole burst, and the refusal closed the connection.
- Fix: A connection beyond the rate waits. Only one that also sends more than 64 frames at once is told to retry.
- Test: `crates/cdg/tests/cluster/slow_links.rs::large_delta_is_uploaded_at_a_low_frame_rate`
