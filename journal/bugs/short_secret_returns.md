# A redacted text under 8 bytes stays in a later upload
- Status: open
- Scripts: `short_secret_returns`
- Finder: a model that tested the documented limits
- Symptom: A redacted text under 8 bytes stays in a later upload.
- Cause: Such a text gets no fingerprint. No fix has confirmed this.
- Fix: none yet. A fingerprint's key is the cluster ID, so whoever has a node's files could recover a short text from its fingerprint by enumeration. It would also erase unrelated occurrences for 90 days.
- Test: `tests/scenarios/general/short_secret_returns.py`, an expected failure
