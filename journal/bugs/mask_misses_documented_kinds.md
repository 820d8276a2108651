# Masking misses common spellings of the documented kinds
- Status: open
- Scripts: `mask_misses_documented_kinds`
- Finder: a model that tested redaction and access control
- Symptom: Masking misses common spellings of secrets, such as lowercase `cookie:` or a value on the next line.
- Cause: The patterns omit some header spellings, key block layouts, line continuations and assignment forms. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/secrets/mask_misses_documented_kinds.py`, an expected failure
