# An interrupted blob collection leaves a copy of the blob store that `cdg redact` does not erase
- Status: open
- Scripts: `killed_collection_keeps_secret`
- Finder: a model that tested the local store and the clients
- Symptom: An interrupted blob collection leaves a copy of the blob store that `cdg redact` does not erase.
- Cause: Erasure covers only `blobs/`, and only `collect_blobs` knows `blobs.new`. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/clients/killed_collection_keeps_secret.py`, an expected failure
