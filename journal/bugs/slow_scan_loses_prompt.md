# A call that ends during a slow scan loses its edits
- Status: fixed
- Scripts: `stash_loses_prompt_in_next_thread`
- Finder: an intermittent failure of that scenario under load
- Symptom: The edit of a shell call has the certainty `unknown` and no prompt.
- Cause: A git command of the call started a scan in the watcher, which ran more than 25 git processes under the scan lock. The closing hook gave up after 250 ms, as if the watcher were paused, so nothing showed that the changes preceded the end of the call.
- Fix: The hook of a call waits up to 10 s for a holder that no signal has stopped. A first limit of 5 s was too short for a scan whose git commands took 0.2 s each.
- Test: `tests/scenarios/links/stash_loses_prompt_in_next_thread.py slow_scan`
