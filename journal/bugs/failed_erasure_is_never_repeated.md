# A failed erasure is not repeated while the store is open
- Status: fixed
- Scripts: `failed_erasure_is_never_repeated`
- Finder: a model that tested the core
- Symptom: A client's disk had space for a redaction delta, but not for the rewritten chunk. The sync succeeded. After space had returned, further syncs and a clean exit left the secret in `data/`.
- Cause: The erasure ran only at an open and in the commit of a redaction, and its failure was only logged.
- Fix: Every sync ends by finishing the erasure, and fails with its error, after its transfers. Live sync repeats it every 10 s. A fetch of pending text does not depend on it.
- Test: `tests/scenarios/secrets/failed_erasure_is_never_repeated.py`
