# A message omits the user who uploaded its middle chunks
- Status: fixed
- Scripts: `middle_chunk_omits_relayed_by`
- Finder: a model that tested the core
- Symptom: Another user synced a shared store while the author streamed a message, and the message had no `relayed_by`.
- Cause: Only the first and the last delta of each run were checked, but a run can span several uploads.
- Fix: The store and the index list every upload that overlaps the message.
- Test: the scenario `middle_chunk_omits_relayed_by`
