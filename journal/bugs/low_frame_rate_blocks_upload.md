# With `max_frames_per_second` at 5 or less, a large delta is not uploaded
- Status: open
- Scripts: `low_frame_rate_blocks_upload`
- Finder: a model that tested slow and failing links
- Symptom: With `max_frames_per_second` at 5 or less, a large delta is not uploaded.
- Cause: The opening frames use the whole burst, and the refusal closes the connection. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/transport/low_frame_rate_blocks_upload.py`, an expected failure
