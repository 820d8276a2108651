# A repeated `external_id` writes a second message after a files-first sync (known bug 26, X14)
- Status: open
- Scripts: `pending_external_id_duplicated`
- Finder: a model that tested the documented limits
- Symptom: A repeated `external_id` writes a second message after a files-first sync.
- Cause: External IDs are part of the pending transcript. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/general/pending_external_id_duplicated.py`, an expected failure
