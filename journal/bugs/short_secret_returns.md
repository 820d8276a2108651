# A redacted text under 8 bytes stays in a later upload (known bug 9, X18)
- Status: open
- Scripts: `short_secret_returns`
- Finder: a model that tested the documented limits
- Symptom: A redacted text under 8 bytes stays in a later upload.
- Cause: Such a text gets no fingerprint. No fix has confirmed this.
- Fix: none yet. A fingerprint of a shorter text would erase ordinary words and numbers in later uploads, and could be reversed from a backup by trying all texts.
- Test: `tests/scenarios/general/short_secret_returns.py`, an expected failure
