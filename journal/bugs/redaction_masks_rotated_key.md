# A rotated key is overwritten with asterisks, or its file stops being recorded (known bug 20, X20)
- Status: open
- Scripts: `redaction_masks_rotated_key`
- Finder: a model that tested the documented limits
- Symptom: After the redaction of keys that were written in short pieces, a rotated key is overwritten with asterisks, or its file stops being recorded.
- Cause: Digests identify only pieces of at least half a range. Other ranges mask any text of their length. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/general/redaction_masks_rotated_key.py`, an expected failure
