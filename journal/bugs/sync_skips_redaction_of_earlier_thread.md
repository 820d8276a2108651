# `cdg sync` and `cdg watch` do not download redactions of a repository's earlier threads
- Status: open
- Scripts: `sync_skips_redaction_of_earlier_thread`
- Finder: a model that tested redaction and access control
- Symptom: `cdg sync` and `cdg watch` do not download redactions of a repository's earlier threads.
- Cause: Other threads are synced only if they have something to upload. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/secrets/sync_skips_redaction_of_earlier_thread.py`, an expected failure
