# A save with a new external ID waits for the whole transcript download
- Status: open
- Scripts: `external_id_write_waits_for_download`
- Finder: a model that tested the core
- Symptom: While a connected replica has pending text, `append_message` with a new `external_id` waits for all of it: 13 s for 4 MB at 250 kB/s.
- Cause: The fix of [pending_external_id_duplicated](pending_external_id_duplicated.md) fetches every pending ancestor to look up the ID, with no total timeout. Release 0.3 does not wait, but can write a duplicate.
- Fix: none attempted.
- Test: `tests/scenarios/clients/external_id_write_waits_for_download.py`, an expected failure
