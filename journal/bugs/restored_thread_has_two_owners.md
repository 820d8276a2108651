# A lost name that was initialized again at the same commit gave one branch two owners
- Status: fixed
- Scripts: `restored_thread_has_two_owners`
- Finder: a model that checked an unreleased fix
- Symptom: One checkout's `git stash` removed the other's work from `main`.
- Cause: Only a thread at another commit counted as unrelated.
- Fix: A returning thread that shares no import with the host's takes another name, at any commit. Making it a guest would depend on which of its replicas returns first.
- Test: the scenario `restored_thread_has_two_owners`
- Scenario: keep
