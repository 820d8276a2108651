# `edit_file` and `create_file` refuse text that is within the documented 64 MiB
- Status: open
- Scripts: `edit_at_documented_limit`
- Finder: a model that tested slow and failing links
- Symptom: `edit_file` and `create_file` refuse text that is within the documented 64 MiB.
- Cause: The check counts the encoded body, with tags, offsets and times. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/transport/edit_at_documented_limit.py`, an expected failure
