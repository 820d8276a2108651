# Any redaction writes all files outside a sparse checkout
- Status: open
- Scripts: `redaction_fills_sparse_checkout`
- Finder: a model that tested redaction and access control
- Symptom: Any redaction writes all files outside a sparse checkout.
- Cause: Every file is listed as outdated when the redaction count changes, and those without an index entry are created. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/secrets/redaction_fills_sparse_checkout.py`, an expected failure
