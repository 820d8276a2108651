# While the bucket is silent, a secret stays readable in threads that are not archived
- Status: fixed
- Kind: security
- Scripts: `silent_bucket_delays_erasure`
- Finder: a model that tested secrets and access
- Trigger: The bucket stops answering. Archived threads get uploads, and a redacted secret is typed into a new thread. Or, in `imported`, `cdg redact --text --no-wait` runs for a secret of an imported file.
- Symptom: New clones still get it after 35 s. Ten archived threads delayed the scan by up to 110 s, and the command took 59 s.
- Expected: The scan erases the copy in about a second; the command withholds the text after about 20 s.
- Cause: The background scan had one worker for all threads. The search for replacements checked its deadline only when a report arrived.
- Fix: Threads with objects have their own background worker, and the deadline is checked at every poll.
- Test: the scenario `silent_bucket_delays_erasure`
