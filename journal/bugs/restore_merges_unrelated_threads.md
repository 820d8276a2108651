# After a restore, a returning thread merges into an unrelated thread that has taken its name
- Status: fixed
- Scripts: `restore_merges_unrelated_threads`
- Finder: a model that tested the operator's tools
- Symptom: After a restore, a returning thread merges into an unrelated thread that has taken its name.
- Cause: A name was checked only while it was unclaimed, and a store that met a restored cluster uploaded at once.
- Fix: When the host lacks a checkout's cursor, its store stops syncing until the name is confirmed by a download into a temporary store. If that thread has an import and shares none, the returning one becomes `NAME-COMMIT`, which all its replicas compute. A handle with the old name cannot sync. Costs: one more download of each thread that a restore has shortened; a command that only fetches text then asks for `cdg sync`; one metadata key, which 0.3 ignores. As before any claim, `cdg rpc` on a checkout's store does not check the name, and threads without a commit are merged. Fixed later: [`restore_merges_unchecked_threads`](restore_merges_unchecked_threads.md).
- Test: the scenario `restore_merges_unrelated_threads`, with commands and with a watcher
- Scenario: keep
