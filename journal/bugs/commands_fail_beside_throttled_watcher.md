# Commands fail beside a watcher under a CPU limiter
- Status: fixed
- Scripts: `commands_fail_beside_throttled_watcher`
- Finder: a model that checked the fixes of checkouts
- Symptom: A command reported a paused process that was making progress. No release has this bug.
- Cause: Ten samples of the process state all found it stopped, although it ran between them.
- Fix: A holder is paused only if its count of context switches has not changed for 1.5 s.
- Test: the scenario `commands_fail_beside_throttled_watcher`
- Scenario: keep
