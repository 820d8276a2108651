# Two tests of the cache failed once under load
- Status: unconfirmed
- Kind: other
- Scripts: none
- Finder: a model that read the journal for faults that the known issues omit
- Symptom: [They were moved to one node](../caches.md), and the cause is a guess.
- Reproduction: Not yet tried.
- Fix: None yet.
- Test: none
