# Pruning a thread lets a redacted secret be uploaded again
- Status: fixed
- Scripts: `pruning_forgets_redacted_text`
- Finder: a model that tested the operator's tools
- Symptom: After `cdg sync --prune` of an unrelated thread, `git restore` of a committed and redacted secret uploaded it in clear text.
- Cause: The collection of unused blobs replaced the blob store by a copy without the digests of erased texts.
- Fix: It copies the digests too, while it holds the locks of all stores.
- Test: the scenario `pruning_forgets_redacted_text`
