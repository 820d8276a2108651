# Without the write role, a local binary file makes `cdg sync` abort its download
- Status: open
- Scripts: `reader_with_binary_edit_stops_download`
- Finder: a model that tested redaction and access control
- Symptom: Without the write role, a local binary file makes `cdg sync` abort its download.
- Cause: The refusal of the blob upload fails the whole sync, instead of being reported as a write refusal. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/secrets/reader_with_binary_edit_stops_download.py`, an expected failure
