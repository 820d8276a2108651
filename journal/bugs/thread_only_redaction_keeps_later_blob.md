# After `cdg redact --thread-only`, a later binary file with the secret is distributed
- Status: open
- Kind: security
- Known issue: After `cdg redact --text --thread-only`, a later binary file of that thread keeps the secret, and reaches every replica
- Advice: Rotate the secret, and redact it in the whole project
- Scripts: `thread_only_redaction_keeps_later_blob`
- Finder: a model that read the journal for faults that the known issues omit
- Symptom: A teammate's later binary file reached the owner's disk with the secret, and still had it after 20 s.
- Cause: The scan of a thread's fingerprint leaves blobs alone, because [other threads may share them](later_copy_of_secret_is_distributed.md).
- Fix: None yet. The host could withhold that blob from the thread, or give the thread a redacted copy.
- Test: the scenario, an expected failure
