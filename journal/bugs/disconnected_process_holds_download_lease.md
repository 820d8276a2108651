# A process that cannot reach its node holds the download lease, so no other process on the store can sync
- Status: open
- Scripts: `disconnected_process_holds_download_lease`
- Finder: a model that tested the local store and the clients
- Symptom: A process that cannot reach its node holds the download lease, so no other process on the store can sync.
- Cause: The lease is taken before the session opens, and its renewal needs no progress. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/clients/disconnected_process_holds_download_lease.py`, an expected failure
