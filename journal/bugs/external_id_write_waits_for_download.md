# A save with a new external ID waits for the whole transcript download
- Status: fixed
- Scripts: `external_id_write_waits_for_download`
- Finder: a model that tested the core
- Symptom: While a connected replica has pending text, `append_message` with a new `external_id` waits for all of it: 13 s for 4 MB at 250 kB/s.
- Cause: The fix of [pending_external_id_duplicated](pending_external_id_duplicated.md) fetches every pending ancestor to look up the ID, with no total timeout. Release 0.3 does not wait, but can write a duplicate.
- Fix: The write searches the hashes of the external IDs in the files part, and needs no text. It still fetches chunks that 0.2 or 0.3 encoded, which have no hashes: see [offline_external_id_duplicated](offline_external_id_duplicated.md).
- Test: the scenario `external_id_write_waits_for_download`
