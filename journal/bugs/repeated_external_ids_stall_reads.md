# Repeated external IDs make `list_messages` take 89 s instead of 0.4 s
- Status: open
- Scripts: `repeated_external_ids_stall_reads`
- Finder: a model that tested the merge engine
- Symptom: When 8 stores record the same 2,000 external IDs, `list_messages` takes 89 s instead of 0.4 s.
- Cause: `is_repeated` loads each message's aliases in turn, and their chunks exceed the chunk cache. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/engine/repeated_external_ids_stall_reads.py`, an expected failure
