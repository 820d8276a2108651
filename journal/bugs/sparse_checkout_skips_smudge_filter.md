# A sparse checkout without `.gitattributes` gets ciphertext, and its next edit corrupts the file for everyone
- Status: open
- Scripts: `sparse_checkout_skips_smudge_filter`
- Finder: a model that tested git and operating system settings
- Symptom: A sparse checkout without `.gitattributes` gets ciphertext, and its next edit corrupts the file for everyone.
- Cause: Git reads a missing `.gitattributes` from the index, but `smudge_files` uses an empty index. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/environment/sparse_checkout_skips_smudge_filter.py`, an expected failure
