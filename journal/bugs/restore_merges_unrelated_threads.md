# After a restore, a returning thread merges into an unrelated thread that has taken its name
- Status: open
- Scripts: `restore_merges_unrelated_threads`
- Finder: a model that tested the operator's tools
- Symptom: After a restore, a returning thread merges into an unrelated thread that has taken its name.
- Cause: A name is checked only while it is unclaimed, and a new timeline does not renew the claim. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/operations/restore_merges_unrelated_threads.py`, an expected failure
